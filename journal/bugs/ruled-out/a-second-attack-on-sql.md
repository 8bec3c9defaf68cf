# A second attack on the SQL after 4d8c395d

[The first](attacks-on-the-speed-work.md) filled in templates. This one used grammars and random schemas, to reach combinations that nobody had listed.
The drivers were scratch programs on real nodes, with PostgreSQL 15 as the oracle. Most runs used a build whose thresholds for workers and loads
were tiny. The builds were those from 79899fda to 5ef74970.

## What was found

No wrong answer, and two needless errors:

- Some thousands of additions to one row failed with `54000`, since `row.Delta.Then` kept the tests of them all.
- Parsing BEGIN failed with `40001` just after a change of the role, or of a schema on the search path, through another node.

## What held

| Part | Attack | Size |
| --- | --- | --- |
| Queries | Nested joins of every kind, LATERAL, subqueries, CTEs, set operations, grouping sets and windows. They read views, barriers, policies and two levels of partitions, with NULLs, duplicates and the transaction's own writes. | About 17,000. Of those, 3,000 were on five nodes, 1,100 with spills forced, and 1,900 on 50,000 rows with the usual thresholds. |
| Writes | Additions, upserts, MERGE, COPY and random PL/pgSQL, as text, prepared, pipelined and among savepoints. Between the runs of a prepared statement, another session changed checks, keys, indexes, triggers, policies, types and grants. The tables and indexes were compared after each transaction. | 200 schemas, 28 of them on three nodes |
| Privileges | Grants, default privileges, memberships and changes of owner by four roles, between prepared uses. Owners and ACLs were compared after each change. | 25,000 statements, on one node. Most were refused. |
| COPY | Twenty types in three formats, with odd options, line ends and one damaged byte, into eleven kinds of default | 1,100 files, on one node |
| Files as people save them | 73 forms of one CSV file | Each was loaded or refused as by PostgreSQL. |
| A chain | PostgreSQL to Regionfast to PostgreSQL, with a transaction of 290 MB in parts, and a kill in the middle | One run. The last copy had no rows, and then all. |

No fault and no second writer ran beside the random statements, so batch jobs met no contention here. Only the C collation exists.

## Seen and left

- About 20 queries took over 6 s on a crowded machine, where PostgreSQL took under 0.7. Those that we read had a subquery or a LATERAL over a join,
  a grouped view, a barrier or a policy.
- COPY with WHERE draws no serial value for a row that it leaves out. PostgreSQL does, and leaves a gap.
- A binary COPY that was cut off just after a row failed once here, and was loaded by PostgreSQL.
- A REVOKE by a role with no privilege of its own to give does nothing, where PostgreSQL sometimes fails it.
- If default privileges take everything from an owner, it gets nothing. PostgreSQL then gives it everything.
- PostgreSQL fails the check of a foreign key if the parent's owner has no USAGE on its schema. We do not.

## A wrong guess

One join gave more rows here than in PostgreSQL, just after a change of the planner. PostgreSQL was wrong. With `p.id IN (a.m, a.id)` and
`p.id IS NOT NULL`, it leaves out the default partition.
