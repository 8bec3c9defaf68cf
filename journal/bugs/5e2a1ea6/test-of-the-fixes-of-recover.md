# A test of the late fixes of `recover`

An independent test ran real processes on loopback, with no delay between regions: first 58ae5377, then ee1fc39f, and for five runs a28dea25.
It found [UC2](uc2-recover-removes-sound-learners.md), which could lose commits and has been fixed, and [UC3](uc3-barred-half-on-one-disk.md).

**UC1,** which was fixed meanwhile. After the steps of [TW1](tw1-leap-overrides-a-sound-range.md) and a blackout of the sound nodes, no directory knew of the halves. The old range's keys never answered.
A second `recover` did nothing, and the missing node could be neither removed nor replaced. That showed in 5 of 5 runs with two nodes missing, in 1 of 2 with one, and on 7500bf99. With ee93c301 it passed.

| Fix | What was tried | Result |
| --- | --- | --- |
| 4aae2ae1, TQ1 and TQ2 | TW1's steps: with 6,000 lost splits; with halves that had partly moved; on 15 nodes, with a restart of the node that looks for gaps, and a second `recover`; amid a move | One run each passed, but the last gave UC2. |
| ee93c301, merges and blackouts | 22 runs on ten nodes, with copies taken amid random splits and merges, one or two nodes missing, and a blackout in half | 19 passed, and one gave UC3. Two failed by the test's own fault: its one UPDATE spanned lost ranges too. Both seeds passed with an UPDATE for each row. |
| Both, with sound disks | 24 rounds on five and ten nodes, under updates, splits, merges and changes of home: blackouts or many reboots with one or two nodes missing, and three regions lost. Some had a lagging node, a restart amid `recover`, or a missing node that came back. | No row went back among 285,000 updates. One `recover` ended every round within 26 s. |
| 5a1371a9, a node that joins | The last 14 of those rounds ran on it, and some replaced the missing nodes within seconds of `recover`. | They passed. That a gap had to be filled just then was not shown. |
| 4bf10efd, the fix of UC2 | UC2's steps in three forms, one more run with random merges, and one more blackout under load | All five passed. Only the rows of sound ranges were read in the first three. |
| 49374f9a, a sole voter | It was in the build of those five runs, but none aimed at it. | Not tested. |
| 13a59939, the news of a waiver | Its messages ran in all of the above. No test lost that news, or read an index. | Not tested as such. |

We did not look at leases directly, so two leaseholders would have shown only as a wrong value.

**Leads that were not tried.**

- A learner with the left half's snapshot explains the later generations, so a range whose splits were lost is not overtaken. One run left its keys silent. By reading, 4bf10efd mends that.
- A bar is lifted by any later poll that does without no voter, as when the missing node is removed before a bid has won.
- Five old copies, with no node missing, elect a leader with no waiver, and so with no look for sound halves.
- `hindsight.add` is quadratic in the number of halves, and a poll starts again after two seconds. 6,000 halves passed; 60,000 may not.
- A newcomer is not asked to consent to a bid, though it may by then hold a newer half.
