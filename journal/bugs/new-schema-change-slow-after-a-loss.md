# KB46. A schema change took 15.5 s after a region's loss

Status: partly fixed. A REINDEX no longer causes it, nor does the rewrite of a large table by a statement of its own, or by the first of a transaction block. A later rewrite in a block still does.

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

## A rewrite held the turn too

At fc9ab64e that seed gave [16.0, 9.8, 5.3 and 3.9 s](../results/2027-01-09-promise-3.md). The last three runs logged who had the turn.
In that of 9.8 s, an `ALTER TABLE ... TYPE` had it from 2.4 to 8.6 s after the cut, and the probe was next. In the two quick ones no rewrite was ahead of the probe.
Other rewrites held it for 6 to 7 s. In the run of 16.0 s no load began for 11 s, which fits rewrites too.

We first thought that a rewrite would have to give the turn back between its steps, as a REINDEX does, and found no small way to that. A REINDEX can let go because its copy
is in the catalog, every writer keeps that current, and any node can finish it. A rewrite's rows go to a load that ends with its transaction.

**Fix.** The rewrite needs the turn only because it closes its table by a mark in the catalog. LOCK TABLE keeps writers out with no turn. So a rewrite that is a transaction by itself
now locks its table, and then does its work ahead of its turn, as ADD PRIMARY KEY already did for a table at rest (`sql/ddl/ahead.go`). It takes the turn only to reserve its keys and to commit.
Its right answer does not rest on that lock: the transaction relies on all the table's rows, and starts again if a writer has got in.

On five real nodes with real round trips, one client rewrote a table of 60,000 rows again and again, beside six payers and three transactions of 2 s. Another sent a CREATE FUNCTION
each second for 75 s, and us-east was cut off after 35 s. Each line is one run, and both ran at once on eight shared cores.

| | CREATE FUNCTION before the cut | The first after the cut | Later ones | The rewrites | Payments, and the slowest |
| --- | --- | --- | --- | --- | --- |
| cb830dda | up to 5.3 s | 12.3 s | up to 9.0 s | 4.5 to 10.6 s | 825, 7.6 s |
| With the fix | up to 0.9 s | 4.5 s | up to 1.6 s | 4.1 to 11.7 s | 709 and one `40001`, 8.6 s |

Every acknowledged payment was in the table in both. 56 forms of ALTER TABLE on 12,000 rows or more gave PostgreSQL 15's rows and errors, with foreign keys, partitions, domains and sequences.

**Cost.** The table's writers are kept out for a little longer, and join no group for 4 s afterwards, as after any LOCK TABLE. A rewrite starts again if a type is made or changed meanwhile,
or a routine if it uses any. After three tries it takes the turn as before.

**What is left.** These still hold the turn while they work: a rewrite that follows a read, a write or a savepoint in a transaction block, one of a table of up to 10,000 rows, one that draws from a sequence or calls a routine that is not IMMUTABLE, and one whose statement
also adds an index or a constraint or has to check a large table's foreign key. A published table that fits in one commit is locked first, and holds the turn only while that commit is made.

**Test.** `TestASchemaChangeDoesNotWaitForARewriteOfAnotherTable` and `TestARewriteOfABusyTableHoldsUpNoOtherSchemaChange` in `sql/session`, and
`TestARewriteThatHasNoTurnKeepsItsWritersOut` in `server/node`. `TestASchemaChangeDoesNotWaitForARewriteLateInABlock` is expected to fail.
So is `TestASchemaChangeDoesNotWaitForARewriteThatDoesMore`, whose rewrites draw from a sequence, or add an index or a constraint.

## A rewrite that begins a block

Migration tools send `BEGIN`, the rewrite, a row of their own history and `COMMIT`. Such a rewrite now works ahead too, if the block has touched nothing yet.

We first let a statement whose work was in vain go on in the ordinary way, in the same transaction. That gave `40001` where the old way had not, since the transaction
still relied on the rows that it had read. So the session now puts the block back to its start, which a copy of its state allows, and tries again.

| Other design (by argument) | Why it lost |
| --- | --- |
| Close the table too, once the block has the turn | The turn would again be held while older transactions end, which is most of the wait. |
| Work ahead later in a block too | A block that has changed the catalog has the turn already. One that has written cannot start again. |

**Cost.** Only the lock keeps writers out until the commit. If a failover takes that and a writer gets in, the `COMMIT` gets `40001`.

**Tests.** `TestASchemaChangeDoesNotWaitForARewriteOfAnotherTable` has such a block, and `TestWorkAheadIsRightWhateverHappensAtAnyStep` has two.
On three real nodes, 70 random blocks gave PostgreSQL 15's answers and rows. Three clients then sent 77 blocks beside six writers of their tables. None failed, and no write was lost.
