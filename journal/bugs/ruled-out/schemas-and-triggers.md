# Schema changes, triggers and plans: a third comparison

These were one-off random comparisons with PostgreSQL 15, on one node or on the SQL layer alone, from 415a7ea9 to the
fixes that they led to. The scripts are not kept. No statement gave `XX000`, panicked or hung.

| What | Statements | Result |
| --- | --- | --- |
| Schema changes and writes over 30 types, domains, partitions, views and keys. They ran in and out of transactions, prepared, and in EXCEPTION blocks. All tables were compared after each | 46,000 | Only what is listed below |
| Nested queries and writes with outer and lateral joins, subqueries, grouping sets, windows and set operations, over random indexes and mixed numeric types | Over 48,000 | PostgreSQL 15 was the wrong one where they differed: with grouping sets under DISTINCT or ORDER BY, or over two columns of one value |
| Triggers and functions that read and write the statement's tables, beside cascades, upserts and MERGE. What each trigger saw was compared | Over 50,000 | [A missed duplicate key](../new-handler-misses-duplicate-key.md), and [the depth of a cascade](../new-trigger-depth-in-cascades.md) |
| Additions that commute, under bounds, rounding and overflow, with savepoints, sent whole or one at a time | 57,000 | Only errors in constants that no row reached |
| Views and bodies with BEGIN ATOMIC whose names collide, under renames and new columns. Some 300 dumps were loaded into PostgreSQL | 21,000 | [Dumped views](../new-dumped-views-differ.md), and [a parameter's name](../new-parameter-hides-table.md) |
| Corners of PL/pgSQL, cursors, deferred checks, row movement and foreign keys between types, written by hand | 500 | [RETURN in a handler's block](../new-handler-catches-return.md), and [volatile inside STABLE](../new-volatile-inside-stable.md) |

These differ, and are left as they are:

- A cascade from several parents changes all their children in one pass, in the order of the children's keys. PostgreSQL
  goes parent by parent. Triggers whose effects depend on the order of rows can tell.
- A function in a sorted select list may run before the sort here, and after it there. The BEFORE triggers for each
  statement of a WITH query fire first here, and in PostgreSQL only when that query runs.
- If a statement has two errors, another may come first. A view's CHECK OPTION comes before a duplicate key, and an
  upsert checks NOT NULL in a batch of rows before their conflicts.
- A row that breaks a NOT VALID foreign key is checked again here if its primary key changes. PostgreSQL checks it
  again if its own transaction has written it before.
- In a row that moves to another partition, a BEFORE INSERT trigger sees NULL in a generated column. PostgreSQL's
  manual does not allow such a trigger to read one.
- `DROP COLUMN` fails with `2BP01` if a view says `(t.*).other`, or a body with BEGIN ATOMIC gives the column an alias.
