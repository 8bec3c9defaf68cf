# A Bind ran the previous statement after a Parse had failed

Status: fixed.

**How it showed.** A client sent a Parse of the unnamed statement that had a syntax error, a Sync, and then Bind and
Execute without waiting. The unnamed statement before it, an UPDATE, ran with the new parameters. PostgreSQL answers
`26000`. Random sequences of messages found it.

**Cause.** The old statement was dropped only once the new text had been parsed. A Query that did not parse kept it too.

**Fix.** It is dropped before anything of the step can fail.

**Test.** `unnamed_statement_is_replaced.sql`.

**Cost.** None.
