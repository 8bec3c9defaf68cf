# TA3. A decommission leaves the node's commits on hot rows in doubt

Status: open. An independent test of the core found it.

**How it showed.** With no fault, the clients of a live node got `40003` at the end of its decommission. In one recorded
history that was so for 6 of 7 decommissions. Nothing was lost or applied twice.

**To repeat it.**

1. Start two nodes in each of five regions, with the real round trips between them.
2. Make a function that reads one row `FOR UPDATE`, and stores its value plus one.
3. Have ten clients of one node call it in a loop. On another node, have one client repeat `BEGIN`, that call,
   `pg_sleep(0.5)` and `ROLLBACK`, so that the ten often wait.
4. Decommission the node of the ten.

In 3 of 3 runs, nine or ten of them got `40003` for a transaction that had committed. If `node drain` comes first, none
does (2 of 2), so drain a node before you decommission it. Plain updates of separate rows did not show it (2 of 2).

**Cause** (read). `Steward.Retire` marks a node as removed while it still serves SQL. Its peers stop talking to it, and
only then does `node.serve` dismiss its clients. So the answers of the executor of hot rows never arrive. Nothing on that path calls
`member.handOver`.

**Same mistake** (read). The node does not give up its lease on the catalog either, so the next schema change should
wait as after a crash.

**Test.** There is none yet, as it takes a transaction that is held at the executor at the moment of the removal.
