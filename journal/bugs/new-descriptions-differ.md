# What the catalog says of a definition may differ from PostgreSQL's

Status: partly fixed.

**How it showed.** Each line of "Where we differ" in docs/differences.md was read against PostgreSQL's manual, and the catalog's
views were compared with PostgreSQL's. Tools were told that an INSTEAD OF trigger is a BEFORE one, that a column of a
NOT NULL domain may be NULL, that a partition has no triggers, and that there is no function `gen_random_uuid`. An error
did not name its table's schema.

**Cause.** Definitions are kept as they were written, and the catalog's views are made from our own structures.

**Fix.** All of those are mended, with `pg_typeof` of rows and domains, `action_order`, the NOT NULL rows of
`information_schema`, the order of a MERGE's triggers, `SHOW transaction_deferrable`, and `to_char` of an infinity. What
is left describes PostgreSQL's own storage and planner, or is the spelling of a definition, which its manual calls "a
decompiled reconstruction, not the original text". Ours means the same, and restores the same. To match the spelling
would need PostgreSQL's printing of every expression, and was not tried.

**Test.** `described_to_tools.sql` and `shown_alike.sql` in `sqltest/testdata`; `known/descriptions.sql` shows what is
left.

**Cost.** None.

**Known issue.** The catalog spells definitions without the casts that PostgreSQL adds, and lacks some of PostgreSQL's
internals, such as the sizes of relations. They are listed below.

## The differences

- **The catalog** shows definitions without the casts that PostgreSQL adds, and views on one line. It lacks the triggers
  behind foreign keys, some dependencies of policies, `relfilenode`, a sequence's `log_cnt` and a function's LEAKPROOF
  and COST. An UNLOGGED table shows as permanent, which it is. `enumsortorder` has other numbers, in the same order.
  `pg_relation_size` and its relatives give estimates, from the sizes of ranges.
- **The catalog also lacks** TOAST tables, `attmissingval`, `indisclustered`, `connoinherit`, `COLLATE "C"` on an index,
  a view's option that is set to false, the text of a view's rule, and the partitions' copies of a foreign key that
  refers to them. A routine with RETURN shows with BEGIN ATOMIC, and both have a `prosrc`. The generated names of partitions'
  constraints may differ. `pg_locks` has [only some locks on tables](../../docs/diagnosis.md).
- Changing a column's type keeps the comments on
  partitions' constraints, which PostgreSQL drops. Attaching a partition completes an index that it has `ON ONLY`.
