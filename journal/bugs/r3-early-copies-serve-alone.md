# R3, K2. Copies from before a cluster grew served alone

Status: fixed.

**How it showed.** The first one or two folders were put back to copies from before the cluster grew to five, and started
while the others were out of reach. They served old rows, acknowledged commits that vanished, and could split the cluster.

**Cause.** Time and the replicas asked only the members that the folder knew. `--join` named the others, and was ignored.

**Fix.** A node that knows of fewer than three members starts no time until every address in `--join` has answered with
the members that it knows (`server/core/seeds.go`, `server/node/seeds.go`). Its replicas end no recovery before it has
time. With three members, one at least is not an old disk, and a cold start from few disks already asks them all. The
rule holds after a mere restart too, as that may be on [a former machine](r1-old-folder-votes.md). Two nodes of three or
four may both be, so they too wait while a member is silent, if more addresses are silent than members. Addresses are
counted and not compared, as `--join` may have another name for a member.

What is left cannot be helped. If no node that the folder or `--join` names has a current disk, the node's disk, flags and
messages are bit for bit those of a small cluster that never grew, which must serve.

**Test.** `TestACopyOfTheLoneFounderWaitsForItsSeeds`, `TestCopiesOfTheFirstTwoNodesWaitForTheirSeeds`,
`TestTheLoneFoundersFormerMachineWaitsForItsSeeds` and `TestTwoFormerMachinesOfASmallClusterWaitForTheirSeeds` in `sim`, with planted bugs, and
`TestALoneFolderServesOnlyOnceItsSeedsHaveAnswered` in `server/node`. Half of the random runs now begin with a copy of
the founder from before anyone joined.

**Cost.** Availability: a cluster of one or two nodes does not start while an address in its `--join` is silent. Nor does
one of three or four that has both a member down and a silent address that was never a member's. It names
the address; start that node, take it out of `--join`, or run `regionfast recover`. Protocol: a probe can ask for members.

**A failure that is not explained.** In [one run of 40](../results/2027-01-09-fixes-of-5e2a1ea6.md) on real processes, no node answered once the
others were back. It did not recur in 91 more, on three crowded cores, nor in 1,000 simulated runs of the same steps. Its cause is unknown.
