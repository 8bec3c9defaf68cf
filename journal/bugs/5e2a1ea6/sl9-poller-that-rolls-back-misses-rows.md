# SL9. A poller that was sent whole and rolled back missed rows

Status: fixed. [The fix of L3](l3-mark-under-a-lock.md) left it, and [an independent test of that](attack-on-sequences-connectors-and-disks.md) saw it.

**How it showed.** On three nodes, a poller sent `BEGIN`, the writers' lock, a read of `last_value`, its query and `ROLLBACK` as one string. It never saw any of 12 committed rows.
With `COMMIT` it saw all. A poller whose lock is an UPDATE missed rows too if it rolled back.

**Cause.** A rollback left the place keys only for an interactive transaction with no writes. The runs of a whole one are also rolled back when they lose, and nothing told the two apart.

**Fix.** The session says when it is the client that rolls back, after it has taken a mark under a lock (`keepMarks` in `sql/clock.go`). A speculative run has no lock to leave them under, so it first runs again with locks.

**Test.** All five forms of `TestAMarkHoldsThoughItsPollerIsSentWholeAndRollsBack` in `server/node` fail without the fix.

**Cost.** Such a transaction may run twice, and its locks last for one more commit. A transfer that draws an id sets one more flag.

**What is left.** A ROLLBACK reports no error, so it cannot tell of a lock that was lost with its leaseholder. The manual therefore still says to commit. A transaction that has written and rolls back
counts as a poller only if it has read a sequence's position, since a declined payment draws ids and reads the clock too.
