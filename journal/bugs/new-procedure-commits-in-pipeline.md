# A procedure could not commit in a pipeline, and could among the statements of one Query

Status: fixed.

**How it showed.** Two CALLs of a procedure with a COMMIT, sent as one batch, failed with `2D000`. And `CALL p(); BEGIN`
in one string committed part of its work, where PostgreSQL refuses the COMMIT.

**Cause.** The test was whether the transaction had one statement. PostgreSQL asks whether there is a transaction block,
which several statements in a Query make and a pipeline does not.

**Fix.** It follows PostgreSQL. A COMMIT is still refused if an earlier statement has set an idempotency key, since the
work after it would not be under that key.

**Test.** `procedure_commits_in_pipeline.sql`.

**Cost.** None.
