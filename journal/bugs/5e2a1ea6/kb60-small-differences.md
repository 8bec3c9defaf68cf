# KB60, KB23. Three rare statements differed from PostgreSQL

Status: fixed. They were among what [K44](../k44-wrong-codes-and-early-checks.md) and [the rare forms](../new-rare-forms-differ.md) left, and an independent test of the known issues confirmed them.

| How it showed | Cause | Fix | Script in `sqltest/testdata` |
| --- | --- | --- | --- |
| A row that breaks a NOT VALID foreign key got `23503` when its primary key changed. | A check that is put off names its row's key, so every row that moved was checked anew. | Under such a foreign key, it is checked only if it may have a check to come. | `not_valid_key_moves.sql` |
| `'0x10'::float8` got `22P02`. | Go demands an exponent, and C does not. | One is supplied. | `hexadecimal_floats.sql` |
| A `RETURN QUERY` whose error was caught added no rows. | Rows were added after the query had ended. | They stay if the query writes nothing, and only passes on the rows of one source. | `return_query_fails.sql` |

**Test.** The first two scripts were expected failures, and the third begins with the statement that showed the bug.

**What is left.** [An earlier try](../ruled-out/built-ins.md) kept the rows of any query, and so added some that PostgreSQL does not. A join, a grouping or a write that fails
therefore still adds none. A row that breaks a deferrable key is still checked if its transaction has any deferred check pending.

**Cost.** None.
