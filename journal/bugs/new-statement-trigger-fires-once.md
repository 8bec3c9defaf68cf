# A statement trigger fires once where PostgreSQL fires it twice

Status: open.

**How it showed.** In a comparison of 2,500 random statements over foreign keys and triggers, two differed so: a
statement and the cascade from one of its WITH queries wrote the same table, and its AFTER STATEMENT trigger fired once.
The tables ended the same.

**Cause.** It seems that PostgreSQL has fired the trigger before it comes to the cascade, and that we run the cascade
first, so that one firing serves both.

**Fix.** None yet.

**Test.** `testdata/known/statement_trigger_and_cascade.sql`.

**Cost.** None.

**Known issue.** An AFTER STATEMENT trigger can fire once, not twice, if a statement and a cascade from its WITH write
the same table.
