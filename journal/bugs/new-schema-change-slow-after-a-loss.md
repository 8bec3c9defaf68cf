# KB46. A schema change took 15.5 s after a region's loss

Status: partly fixed. A REINDEX no longer causes it, but a rewrite does.

**How it showed.** `regionfast verify --with all --seed 8211766` at 6634b882 called promise 3 broken.
us-east was cut off at 77.6 s. Rows took writes within 2 s, but the probe's schema change ended at 93.1 s.
At a613f88a, with the fix below, that seed gave 17.9 s. Both runs were on a shared machine.

**Cause.** It is most likely the queue for the turn, with a REINDEX or a rewrite of the `loads` workload at its head. The record leaves those statements out, so this is inferred:

- A change of a trigger lasted from 74.9 to 92.5 s. After the failover its readers did not wait until 92.2 s, so it was only queueing too. We had taken it for the culprit.
- The change before it waited from 64 to 74.3 s with no fault at all. The loaded table was closed from 69 to 73.6 s, as a rewrite closes it.
- In the second run a COPY waited from 74.3 to 81.2 s, across the cut at 76.2 s. Nothing shows who had the turn from 83 to 94 s.

We then sampled the stack of one such statement, sent from eu-central for 30,000 rows, and paused a node in its middle. Each line is one run, before the fix.

| Statement, and the node that is lost | It took | A CREATE VIEW, sent at the loss, took |
| --- | --- | --- |
| REINDEX beside an idle transaction; eu-west | 8.7 s | 8.4 s |
| The same; us-east, which has the catalog | 11.2 s, as it lost the turn and began again | 3.9 s |
| A rewrite; us-east, at two moments | 8.5 s, 8.4 s | 5.8 s, 3.7 s |

The lost node's lease takes 4.3 s to end. A REINDEX holds the turn through two steps, each with a commit and up to 1.5 s for older transactions to finish.
So one takes about 6 s on a busy cluster, however small its table, and two in the queue would explain the figure. No sample showed a wait for an [open notice](../parallel-loads.md), which lasts only 1.5 s.

**Fix, in part.** Each step waited its full 1.5 s for the very changes that were queued behind it, and again for a transaction that had outlasted the step before. It now waits for neither.
That cannot help where some transaction always takes 1.5 s, as on the hot rows of `verify`.

**Fix.** A REINDEX by itself gives the turn back between its steps, as CREATE INDEX does, and any node can finish it. To cut the wait for older
transactions short when others queue was worked out to leave some 10 s, and would fail those transactions. A rewrite, and a REINDEX in a block, still hold
the turn for as long as they last, with a fault or without.

**Cost.** The catalog shows the copy meanwhile, and a REINDEX of several indexes takes one turn, and three for each.

**Test.** `TestARebuildWaitsOnceForATransactionAndNeverForThoseBehindIt` took 3 s of fake time without the fix, and takes under 1.5 with it.
It now runs its REINDEX in a block, where that still holds the turn. `TestARebuildIsRightWhateverHappensAtAnyStep` interferes at each step of the new way.
`TestASchemaChangeDoesNotWaitForARebuild` in `sql` fails without the fix: beside transactions of 2 s, a
CREATE VIEW waited 3 s for a REINDEX of one row. On five real nodes, three clients that repeated REINDEX and the loss of us-east made that 17.3 s.
With the fix it took 3.8 s.

**Seen on the way.** Before `TestWorkAheadIsRightWhateverHappensAtAnyStep` let its tables rest, it took the
stepwise CREATE INDEX, and once reported a key that was left behind. A backfill that races a rewrite's discard would leak space so.
It turned out to be [a fault of the store in memory](5e2a1ea6/kb52-keys-left-in-a-test.md).

## A rewrite still holds the turn

At fc9ab64e that seed gave [16.0, 9.8, 5.3 and 3.9 s](../results/2027-01-09-promise-3.md). The last three runs logged who had the turn.
In that of 9.8 s, an `ALTER TABLE ... TYPE` had it from 2.4 to 8.6 s after the cut, and the probe was next. In the two quick ones no rewrite was ahead of the probe.
Other rewrites held it for 6 to 7 s. In the run of 16.0 s no load began for 11 s, which fits rewrites too.

A rewrite would have to give the turn back between its steps, as a REINDEX does. That has not been built, because a reading of the code found no small way.
A REINDEX can let go because its copy is in the catalog, every writer keeps that current, and any node can finish it. A rewrite has no such copy. Its rows go to a load that ends with its
transaction, behind a table that the same transaction has closed. The way that ADD PRIMARY KEY works ahead of its turn is nearer, but it serves only tables that nobody is writing.
`TestASchemaChangeDoesNotWaitForARewriteOfAnotherTable` in `sql` is expected to fail.

**Known issue.** A schema change waits for the rewrite of any table that is ahead of it. After a region's loss that has taken 16 s.
