# TA4. Draining the executor of hot rows failed the clients of other nodes

Status: fixed. An independent test of the core found it.

**How it showed.** During a planned restart of one node, clients of the other nodes got `40003`, or `57P03` with
"this node is stopping". `node drain` had said "Drained. The node can be stopped". A rolling restart reaches the
executor sooner or later. Nothing was lost or applied twice.

**To repeat it.**

1. Start five regions, with the real round trips between them.
2. Make a function that reads one row `FOR UPDATE`, and stores its value plus one. Have four clients of each node call it in a loop.
3. Find the node whose `regionfast_group_members_total` rises. Run `regionfast node drain` on it, and then send it SIGTERM.

In 4 of 4 runs, from 1 to 16 of the other nodes' 16 clients got one of those errors. Two of the runs also had a client
that kept locking the row for half a second. A restart of another node gave no error (2 of 2).

**Cause.** A drain waited only for the node's own SQL connections. It then resigned the lease on the catalog, and did not wait for
the transactions that had been shipped to the node. Those that went on got `kv.ErrUnavailable` from that lease, which
`runAsMember` gave to the client. Those that were left when the process exited got no answer, and so `40003`.

**Fix.** A draining node starts no more shipped transactions, and answers those that it has before it resigns (`ship.Service.Drain`).
After two seconds it withdraws the rest, which their gateways send to the next executor. A transaction that an executor refuses
at once is sent back to its gateway. One that has waited out an outage is not, or its client would wait twice as long.

**Test.** `TestADrainedExecutorAnswersAllThatItRunsAndStartsNoMore` in `kv/ship` and `TestADrainedExecutorSendsItsTransactionsBack`
in `sql` fail without the fix.

**Cost.** The drain of the executor takes as much longer as its transactions do, which is at most six seconds.
