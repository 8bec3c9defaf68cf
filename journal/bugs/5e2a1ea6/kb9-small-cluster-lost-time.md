# KB9. In a small cluster, a stop set back the cluster's time

Status: fixed.

**Found by** the project's own test of two nodes. The rest was found by the simulator, once its stops had any length and struck two machines.

**Cause.** With fewer than five machines, one or two hold three seats. When those stop, the cluster's time itself falls back.

| How it showed | Fix | Test in `sim`, seen to fail without the fix |
| --- | --- | --- |
| The keeper of two nodes woke 284 ms below what the other had seen as past. | It asks the other as its [witness](../../stopped-clocks.md). | `TestTheTimeKeeperOfTwoNodesWakesAboveWhatIsPast` |
| A commit from before a stop of a minute seemed new, so a stale read missed it. | A witness names the last setback, and stale reads do not reach back over it. With too few witnesses they are fresh. | `TestAStaleReadKeepsItsBoundAfterTheClustersTimeHasStoodStill` |
| The same on a machine of three nodes that woke cut off, in seed 44300941. | Too few machines count as too few witnesses. | `TestAStaleReadKeepsItsBoundOnAMachineThatGoesOnAlone` |
| The same if the witness restarted during the stop, in seed 44400927. | A witness vouches for nothing before its own start. So for a second or two after that, its askers' stale reads go to the leaseholders. | `TestAStaleReadKeepsItsBoundIfItsWitnessRestartsDuringTheStop` |
| A node that had not stopped followed the counters down, while another went by its old replies. | Its `Latest` keeps to the former course until those have expired. | `TestANodeThatHasNotStoppedStaysRightWhenMostTimeServersHave` |
| Two machines woke cut off, gave the others up, and committed 116 ms below their last commit. | They wait out the time that they had lent. | `TestTwoNodesThatWakeCutOffGoOnAboveWhatTheThirdHasSeenAsPast` |
| After a stop of two minutes, a node that heard both kinds of counter committed nothing for two more. | Such an interval is no time, and the lagging servers start again. | `TestCommitsGoOnSoonAfterMostTimeServersHaveStoodStillForMinutes` |

## Seed 800028699

The lesser of two nodes had not got back a loss of 28 ms after 2 s. The guess was that a cut had widened its interval, and that was wrong.
A trace of the seed at 5e2a1ea6 showed two causes.

1. Polls had spanned an earlier stop. The node took 7.2 ms for the quickest trip on a link of 30 ms, and kept that. So no reply looked shifted.
2. The other remedy gave up a bound 1.5 s after the first reply that did not confirm it. The cut kept that reply away for 650 ms.

A bound is now given up 1.5 s after the last reply that did confirm it. `TestOneOfTwoNodesNoticesAShortStopDuringACut` builds both
conditions, since the seed is another run now. The check that failed is unchanged for this case.

Seed 44200110 of `-episode migrations` then showed the first cause from the other side. A node with such a quickest trip did not see the keeper's counter fall back by 89 ms,
and its `Earliest` stayed 29 ms too high. A trip that spans a noticed stop no longer counts as the quickest. The test is `TestANodeThatHasStoppedStillSeesATimeServerFallBack`.

**Cost.** In a cluster of two or three machines, all transactions wait for about 2 s when one is lost, and stale reads go to the leaseholders
until it is back. If most seats stop for over half a second, time starts cold, which takes a few seconds.
