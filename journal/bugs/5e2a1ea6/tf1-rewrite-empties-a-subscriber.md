# TF1. A rewrite empties the subscriber of a publication without inserts

Status: fixed. Found by an independent test of the connectors' fixes, on one node and with no fault. 5e2a1ea6 has it too.

**How it showed.** PostgreSQL 15 subscribes to `t (id numeric PRIMARY KEY)`, which is published with `publish = 'update, delete'`.
After `ALTER TABLE t ALTER id TYPE numeric(12, 2)` the subscriber has no row, in 3 runs of 3. It keeps them if PostgreSQL publishes.
One run with `update, delete, truncate` did the same.

**Cause.** It is inferred from [C10](c9-rewrite-stops-a-subscriber.md), whose mirror this is. Such a rewrite is sent as a removal of the
old rows and an insertion of the new ones, and the publication then leaves out the insertions.

**Test.** `TestARewriteDeletesNoRowInAFeedWithoutInsertions` in `server/node` fails without the fix.

**Fix.** Without insertions, the deletions of rows that only got another text are not sent either.

**Cost.** None.
