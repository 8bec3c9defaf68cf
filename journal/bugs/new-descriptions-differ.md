# What the catalog says of a definition may differ from PostgreSQL's

Status: partly fixed.

**How it showed.** Each line of "Where we differ" in docs/sql.md was read against PostgreSQL's manual, and the catalog's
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
internals, such as the sizes of relations. [docs/sql.md](../../docs/sql.md) lists the differences.
