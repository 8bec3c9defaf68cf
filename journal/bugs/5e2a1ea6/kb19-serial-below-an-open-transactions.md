# KB19. A serial can be below one that an open transaction drew earlier

Status: open. An independent test of the known issues confirmed it.

**How it showed.** While a `bigserial` was busy on several nodes, open transactions drew one after another, and their ids
did not rise. In PostgreSQL they do.

**Cause** (read). Such a sequence follows the cluster's time, and no one node hands out its values.
[The manual](../../../docs/sql.md) says what a sequence promises.

**Test.** `TestASerialIsAboveThatOfAnOpenTransaction` in `server/node` is expected to fail.
It draws for up to 90 s.
On a crowded machine the bug showed within 0.4 s, and within 11 s under the race detector on two cores.
