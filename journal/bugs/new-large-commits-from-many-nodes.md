# Large commits from several nodes killed the replicas of their range

Status: fixed.

**How it showed.** 40 sessions on four nodes inserted rows of 5 MB into one table. Within 12 s one or two of the five
nodes, each with `--memory 512MiB` and 2.5 GiB, ran out of memory: in 3 of 3 runs.

**Cause.** Each gateway kept to its own limit, but every replica holds the unresolved records of all of them, in its log,
its state and each checkpoint. Only a fixed 512 MiB for each range bounded those.

**Fix.** A node counts the records of over 256 KiB in all its replicas. As a leaseholder it refuses one with `53200` if
they would come to more than one gateway may write, unless they are all of one transaction. The same load then peaked at
1.2 GiB in three runs. See `kv/replica/largecommits.go`.

**Test.** `TestALeaseholderBoundsTheLargeCommitsOfAllNodes` in `sim`, with a planted bug.

**Cost.** Bulk loads through several nodes at once can get `53200`, where together they commit over a third of the limit
for transactions: 341 MiB on most nodes.
