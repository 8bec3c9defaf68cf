# Links that keep breaking, but pass most messages, can hold a client up for over 10 s

Status: partly fixed.

**How it showed.** In the simulator, some or all of one node's links flapped for 30 s, at a random rhythm. Where the breaks
lost messages, some client of another node went 10 to 32 s without a commit in 18 seeds of 100. Where they only held messages
back, as TCP does, it was 5 of 100. Most of those clients were changing the schema. No answer was wrong.

**Cause.** The node loses too few probes to be [found sick](new-flapping-node-keeps-its-leases.md), or is found well again
between breaks, and keeps its leases. Work that needs many trips in a row through it then pays for a resend in most of them.

**Fix.** Counting lost probes, and going round such links, brought the 32 seeds of 100 down to 18. A lower threshold would move
leases for one short break. So a link now also counts as broken once it has had three separate breaks in 12 s. In another
trial, with one to four links of the catalog's leaseholder losing messages at a random rhythm, a schema change waited over
10 s in 6 seeds of 200 without that, and in 2 with it (12 and 16 s). Both of those rhythms were nearly in step with the
probes. Left to try: remembering a peer's breaks beyond the end of its liveness.

Tried, and not kept: probes at random moments, by making each round 500 ms give or take some. All links of the catalog's
leaseholder lost messages for 20 to 60% of each period. These are the seeds of 100 in which a schema change waited over 10 s:

| Period | As it is | Give or take 100 ms | 150 ms |
| --- | --- | --- | --- |
| 250, 500 or 1,000 ms | 17 | 16 | 7 |
| Any from 300 to 1,500 ms | 8 | 5 | 5 |

That halves the misses at best. And a round of 350 ms is shorter than a probe takes on a long and full link, which would then
seem slower than it is.

**Test.** `TestASchemaChangesWithin10sBesideANodeThatLosesAThirdOfItsMessages` in `sim`, with a planted bug.
`TestASchemaChangesWithin10sBesideLinksThatBreakInStepWithTheProbes` is expected to fail.

**Cost.** After three such breaks on most of its links a node gives up its leases. It takes none for up to 12 s after the last,
and for its probation.

**Known issue.** A node whose links lose messages for part of every second can keep its leases for too long.
Schema changes, and less often other writes, can then wait 10 to 30 s. Stop or drain such a node.

## KB47. Links that only hold messages back

This part is fixed. An independent test on real processes found it.

**How it showed.** All links of the catalog's leaseholder were cut for 600 ms of each second. At 21dc8bb1 a CREATE INDEX took 10.8 s
and 11.7 s in two runs. With no cuts it took 4.5 s. Side by side, fc9ab64e took 10.2 to 10.8 s for each, and 5e2a1ea6 took 6.0 to 7.0 s.

**Cause.** Under TCP such a cut loses no probe, and one probe in two is hardly late. So neither build ever found the node sick, and each trip through
it could wait for a cut. The newer build's schema changes are slower there. We take that for the trips to the clock's witnesses, and did not count them.

**Fix.** The pings, five a second, now count a break whenever an answer is 175 ms late after a prompt one (`cluster/liveness/breaks.go`).
Three in 3 s make a link count as slow, for as long as it has three in 12 s, unless either end is short of CPU (`cluster/health/stutters.go`). The node was then sick after 6 s,
and transferred its leases. The longest statement took 8.2, 8.0 and 9.0 s in three runs on a crowded machine. In the first of them, each later CREATE INDEX took at most 5.7 s.

It does little where the breaks lose messages. These are the seeds of 64 in which a schema change waited over 10 s:

| Messages are lost for, ms | Before | After |
| --- | --- | --- |
| 250 of 500 | 14 | 2 |
| 300 of 1,000 | 6 | 2 |
| 600 of 1,000 | 19 | 19 |
| 100 of 250 | 14 | 15 |
| 100 of 200 | 44 | 44 |

In most of the failures that we read, only the first change was late. So what is left to try is a quicker verdict, or quicker resends until it comes.

**Test.** `TestANodeWhoseLinksStopForPartOfEachSecondGivesUpItsLeases` in `sim` fails without the fix.

**Cost.** A node whose links mostly stall three times in 3 s gives up its leases, although they lose nothing. At first three in 12 s were enough, which [was too few](5e2a1ea6/sound-node-is-called-sick.md).
