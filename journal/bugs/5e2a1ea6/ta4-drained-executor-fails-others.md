# TA4. Draining the executor of hot rows fails the clients of other nodes

Status: open. An independent test of the core found it.

**How it showed.** During a planned restart of one node, clients of the other nodes got `40003`, or `57P03` with
"this node is stopping". `node drain` had said "Drained. The node can be stopped". A rolling restart reaches the
executor sooner or later. Nothing was lost or applied twice.

**To repeat it.**

1. Start five regions, with the real round trips between them.
2. Make a function that reads one row `FOR UPDATE`, and stores its value plus one. Have four clients of each node call it in a loop.
3. Find the node whose `regionfast_group_members_total` rises. Run `regionfast node drain` on it, and then send it SIGTERM.

In 4 of 4 runs, from 1 to 16 of the other nodes' 16 clients got one of those errors. Two of the runs also had a client
that kept locking the row for half a second. A restart of another node gave no error (2 of 2).

**Cause** (read). `member.handOver` waits only for the node's own SQL connections. `Core.Drain` then resigns the lease on
the catalog at once, and does not wait for the transactions that were shipped to the node. Those that go on get
`kv.ErrUnavailable` from that lease, which `runAsMember` gives to the client when it could send the transaction back.
Those that are left when the process exits get no answer, and so `40003`.

**Test.** `TestADrainedExecutorSendsItsTransactionsBack` in `sql` is expected to fail. It shows the `57P03`, with an executor
whose lease is made to fail. The `40003` has no test, as it takes a transaction that is held at the executor when that exits.
