# TY4. The undoing of a subscription's parts takes back a committed ALTER SEQUENCE

Status: fixed. Found by an independent test of the drivers and connectors. [The fix of TT3](tt3-undone-restart-lowers-a-sequence.md) brought it, and 5e2a1ea6 passes.

**Promise.** A transaction whose commit is acknowledged is never rolled back.

**How it shows.**

1. A node with `--memory 256MiB` subscribes to `entries` and to `jobs (id bigserial PRIMARY KEY)`. Set that sequence to 5,000 on the node.
2. One transaction of the source runs `TRUNCATE jobs RESTART IDENTITY`, and inserts 30,000 entries of 20 KB.
3. Once the log says "applied in parts", disable the subscription, and at once run `ALTER SEQUENCE jobs_id_seq RESTART WITH 900000000`. That commits.

After the undoing, the next job gets 5,001. That was so in three runs of three, one of which also altered a sequence during the parts. An ALTER after the undoing holds.
`nextval` and `setval` wait for the undoing, and are right.

**Cause (read).** `checkWithheld` in `sql/catalog/withheld.go` lets a withheld sequence be altered. `revert` in `sql/subscription/revert.go` then gives it back the generation from before the parts.

**Fix.** A change of such a sequence waits for the transaction's end, as `nextval` does, and as both do in PostgreSQL. `lock_timeout` ends the wait.

**Test.** `TestARestartOfASequenceOutlastsTheUndoingOfParts`, which was seen to fail without the fix.

**Cost.** By reading, a block that has already changed the schema cannot wait, and gets `40001`.
