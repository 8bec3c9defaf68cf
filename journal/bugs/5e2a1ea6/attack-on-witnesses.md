# A test of the clock's witnesses

An independent tester tried to break [the rule of witnesses](../../stopped-clocks.md) on real processes, at ff23a1a1 and aa0cf3fd. That found
[TG1](tg1-woken-poller-skips-a-row.md) and [TG2](tg2-planned-restart-stalls-three-nodes.md).

## What was tried

Each node had its own boot id, in a mount namespace. Without that, all the nodes of a test count as one machine, which takes another path.

| Trial | Verdict |
| --- | --- |
| 43 kinds of request went to a node that had stopped for 7 s, alone or with its neighbour, and woke cut off. They covered errors, rollbacks, rights, the catalog, locks, sequences and stale reads. | 42 held in all nine stops, four of them by `40001`. The other is TG1. |
| A history had 9,354 tries and 4,787 commits in five regions, under 3 kills, 2 pauses and 12 stops of up to 6 s. It had shipped transactions and serial ids. | It held, but for the known order of notifications (F4). |
| One node got SIGTERM or SIGKILL, in clusters of three, of four, and of five on three machines. | No client of another node got an error, or waited over 2 s. The cluster of three showed TG2. |
| One of two nodes stopped twelve times for 250 ms. | This showed nothing, since no write could commit meanwhile. |
| Two of three machines stopped for 6 s, while the third ran or was paused. | Stale reads kept their bound of 5 s. |
| The same, but the third node restarted during the stop. | Stale reads passed their bound in 9 of 9 stops, for up to 4.9 s. The guarantees except this, since a node that restarts then counts as stopped. So two stops and one crash are enough. |

Several machines in each region, a stop of minutes, and a stop aimed at the executor were not tried.

## A second reading of the changed tests

The tests that then ran without witnesses were also run with them. They all [have witnesses again](../../stopped-clocks.md#what-the-simulator-allows).

| Test | As strict as before? | What the default configuration lacks |
| --- | --- | --- |
| The four in `sim/catalog_test.go` | No. With witnesses each ends at its limit of 1 ms. | Nothing there shows that views stay usable during the catalog's failover or an undecided change. A limit of one trip would keep that. |
| `TestGroupsOnOtherRowsAreNotDelayed` | No. With witnesses the median is about 180 ms. | A bound on how groups delay each other. |
| `TestFinding24AWholeTransactionTakesOneTrip` | No. With witnesses it takes 220 ms. | A bound on that commit's trips. |
| `TestASeldomWrittenRangeIsReadWithNoTrip` | Its promise was changed on purpose. | A bound of one trip. |
| `TestFinding07TwoAddsAtOneTimestampBothCount` | Yes. Only the making of the tie needs the old timing. | Nothing. |
| `TestLosingARegionUnderLoadEndsInNoCollapse`, and the long test that shares its helper | No. Its stand-in has 50% of the peak in place of 70%, and omits `requireNormal`. | Proof that the backlog drains. The old test passes with witnesses under its usual seed. |
| `TestSurvivorsOfALossAtThePeakGoOnCommitting`, and its twin | No. With witnesses the first fails as "not normal after 20s". | Any test of a loss at the peak. |
| `migrations_test.go`, `stoppedclocks_test.go`, `exact_test.go`, and the check of the history | They are stricter, since the excuses are gone. A rerun is now dated by its request, which is the promise. | Nothing. |
| The two `TestANodeThatHasNoticedAStop...` | No. They no longer require that the snapshot is from before the write. | A transaction that is open across a stop, which is where TG1 lies. |
| `clock/pauses_test.go`, and the planted bugs that were removed | Yes. Their code is gone. | Nothing. |
| All other scenarios | Their checks are the same. | Only two of their four seeds have witnesses. |
| `sql/ahead_test.go` and `sql/aheadpartitions_test.go` | They are stricter. Every old case stays, and written tables are added. | Nothing. |
| `sql/system_test.go` | Yes. It has the same assertion after the same 61 minutes, in laps of one minute. | Nothing. |
