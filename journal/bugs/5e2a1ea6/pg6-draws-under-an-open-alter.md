# PG6. `nextval` went on under an open ALTER SEQUENCE

Status: fixed. A run of PostgreSQL's isolation suite found it.

**How it showed.** A migration restarted a sequence just past its `last_value`. Another session drew and committed three ids before
the migration committed, and those ids then came again. A new `MAXVALUE` likewise ended up below committed ids.

**Cause.** Others drew by the old definition until the commit, and nothing looked at the position again.

**Fix.** The migration closes the sequence, as it may close a table: it announces a pending element. That goes through the catalog's
lease, which every draw confirms. It does so for RESTART, for TRUNCATE's RESTART IDENTITY and for a change of direction, unless the
statement is a transaction by itself, and always for narrower limits. The position is compared with those only once it is closed.
Other changes repeat no value, and keep nobody waiting.

We did not choose to fail the commit if the position had moved, since a migration could then never restart a busy sequence.

**Test.** `TestNobodyDrawsWhileAMigrationMovesASequence` in `sql`, which fails without the fix.

**Cost.** Such a statement makes one more change of the catalog. Others' `nextval` and `setval` wait until the migration ends, as in
PostgreSQL. An interactive transaction that already has locks gets `40001` instead.

**Leads.** `nextval` went on waiting after `ROLLBACK TO` had undone the change. That now reopens the sequence, and `TestOthersDrawAgainOnceARestartIsUndone` fails without it.
So does [an exception handler](sl7-undone-restart-holds-up-nextval.md). An inserter that was open before the change gets `40001`, where PostgreSQL has the migration wait.
We left that, since a schema change here must not wait for an idle writer.
