# TA3. A decommission left the node's commits on hot rows in doubt

Status: fixed. An independent test of the core found it.

**How it showed.** With no fault, the clients of a live node got `40003` at the end of its decommission. In one recorded
history that was so for 6 of 7 decommissions. Nothing was lost or applied twice.

**To repeat it.**

1. Start two nodes in each of five regions, with the real round trips between them.
2. Make a function that reads one row `FOR UPDATE`, and stores its value plus one.
3. Have ten clients of one node call it in a loop. On another node, have one client repeat `BEGIN`, that call,
   `pg_sleep(0.5)` and `ROLLBACK`, so that the ten often wait.
4. Decommission the node of the ten.

In 3 of 3 runs, nine or ten of them got `40003` for a transaction that had committed. If `node drain` came first, none
did (2 of 2). Plain updates of separate rows did not show it (2 of 2).

**Cause.** `Steward.Retire` marked a node as removed while it still served SQL. Its peers stopped talking to it, and only then did
it dismiss its clients. So the answers of the executor of hot rows never arrived.

**Fix.** A live node is drained once it is empty, and removed after that. If the drain fails, the removal goes ahead, as the
node has no data.

**Same mistake.** The node did not give up its lease on the catalog either. The drain does that. `region remove` takes the same path.

**Test.** `TestALiveNodeIsDrainedBeforeItIsRemoved` in `server/node` fails without the fix. It checks the order, and not the clients'
errors. The steps above were repeated on real processes for those.

**Cost.** A decommission takes about a second longer.
