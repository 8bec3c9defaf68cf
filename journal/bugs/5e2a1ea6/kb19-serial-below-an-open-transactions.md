# KB19. A serial can be below one that an open transaction drew earlier

Status: fixed. An independent test of the known issues confirmed it.

**How it showed.** While a `bigserial` was busy on several nodes, open transactions drew one after another, and their ids
did not rise. In PostgreSQL they do.

**Cause** (read). Such a sequence follows the cluster's time, and no one node hands out its values.
Two nodes' values are in order only once the first one's tick is past on every clock, and only a commit waited for that.

**Fix.** A session waits for it before it answers a batch that has drawn and has not committed.

**Test.** `TestASerialIsAboveThatOfAnOpenTransaction` in `server/node`, which fails without the fix.

**Cost.** While a sequence follows the time, each statement of an interactive transaction that draws from it takes as much longer as a commit waits for the clocks, and keeps its locks meanwhile.
A transaction that is sent whole pays nothing, and nor does a sequence that is busy on one node.

**What is left.** Two statements that overlap may draw in either order, as in PostgreSQL.
