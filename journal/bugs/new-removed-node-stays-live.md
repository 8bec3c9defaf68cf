# A removed node stayed live for ever, and so did its locks

Status: fixed.

**How it showed.** In the ledger's run under an operator (seed 201001001, at d67db033), a node was decommissioned under load and
killed with two payments open. Their rows took no write for 76 s, until a later fault ended the wait. Four payments hung.
In a run with two faults at once, 134 hung after a decommission in an overload. Its record is lost, so that case was
[played again](#runs).

**Cause.** A removed node is pinged no more, and is meant to end as one that does not answer. But an answer that was already on
its way ended that wait, and nothing began another. The node then counted as live for good, and a leaseholder releases only
the locks of the dead.

**Fix.** The removal counts as a ping, so an earlier answer does not end the wait.

**Test.** `TestARemovedNodeEndsAsDeadThoughAnAnswerWasOnItsWay` in `cluster/liveness`. Without the fix it fails at each of
eight timings. `TestADecommissionedNodeKeepsNoLocks` in `sim` has the whole story. No random seed could have found it: there a
removed node's messages stop at once, and a server takes up to a second to hang up.

**Cost.** None.

## Runs

These are of the ledger on ten nodes, with `--overlap`, and with the checker changed so that the second fault is always an
overload. They shared six cores, on a busy machine. "Hung" is the payments with no answer after 45 s.

| Build | Faults | Seed | Hung | Afterwards |
| --- | --- | --- | --- | --- |
| d67db033 | 8 decommissions | 252000001 | 178 | Three accounts could not be paid, one of them for nine minutes. |
| b3e511a5 | 9 decommissions | 252000001 | 0 | passed |
| b3e511a5 | 4 decommissions, 3 drains and 2 replacements, with longer overloads of half the size | 252000002 | 0 | passed |
| b3e511a5 | 6 decommissions, 2 drains and 3 replacements, with `--secure --disks --backups` | 252000003 | 1 | passed |

That one payment was for 15 accounts, and others wrote its rows while it waited. It led to [another
bug](new-second-executor-starts-the-wait-again.md).

Nothing else stayed with a node that had gone. One was given row locks of each kind, both kinds of advisory lock, `LOCK TABLE`,
an open migration, a temporary table, a stream of the feed, a listener, draws from a sequence and a crowd on a hot row. It was
then decommissioned while running, paused or cut off, or drained, or replaced. In each of seven trials another node had all of
those within 6 s of the command's end. A temporary slot took up to a minute, which is its life without a node. And 3,000 random seeds from 252000001
passed with a removed node heard for a second, and with more decommissions than usual.
