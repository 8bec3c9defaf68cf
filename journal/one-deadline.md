# One deadline, and no whole transaction left in a queue

**Status:** in use. These are rules 4 and 5 of [the design for busy accounts](busy-accounts.md). Paths are under `internal/`.

**Problem, and how we knew.** Whole transfers waited over 10 s beside interactive ones ([HA2](bugs/94960018/ha2-transfers-wait-behind-interactive-clients.md)), and some got no answer in 45 s ([K71](bugs/94960018/k71-payments-lock-whole-tables.md)).
Neither had been traced. We built a binary that logged each run, shipment and wait of any transaction that took over 4 s, the queues at the leaseholders, and each closing of a gate.

## The deadline

Nine places added to `kv.Queueing.Spent`, each by its own rule. `kv.Deadline` now has the only rule. Its callers say what a stretch of time was: work, a wait for an answer, a queue, a lost run or a wait for a table.
Admission and pauses now count. So does all of a member's time, which used to count only after eight handovers.

The design had a plain time on the clock, in the context of every wait. We did not build that, for these reasons.

| The design | Why not | Instead |
| --- | --- | --- |
| All time counts, unless it is excused. | A statement that had worked for a minute would be refused in its first queue. | Work counts only if the run is lost, and for at most 10 s. |
| The deadline ends any wait. | A late transaction would fail behind one client's lock, or just before its commit. | It is refused only as its queue moves, and after 5 s of queueing. Or it does not start afresh. |
| Outages count in full. | `TestOneOutageLeavesAllTheTimeForAQueue` failed, and rightly. | The first 10 s are free, as before. |
| An interactive transaction has one for each statement. | Three rows could take a minute. | It has one in all, and waits under 3 s are free, as before. |
| `maxDeferrals` goes. | A deferred payment polls, and no `lock_timeout` runs meanwhile. | It takes locks after five deferrals, but leaves any queue. |

So the deadline is no bound on the wall clock. Migrations, slow holders and a failover can still add up to over 45 s.

## The ways out of a queue

- A whole transaction that a moving queue has kept for 1.5 s is shipped again (`kv.ErrStranded`), and is not returned for an exact commit. It stays if it has done 2 s of work, or has twice been sent back for good.
  It also stays under a timeout that its next run would start afresh. At first it did not, and an independent test got `57014` after 7.4 s under a `statement_timeout` of 2.5 s.
  The same test found that whether it may leave was decided only before its run, which can become final meanwhile. That is now asked in the queue.
  That one rule covers a sixth deferral, `ErrNoExecutor`, an unfinished migration, a returned transaction, and a member that was blamed or slow.
- A member keeps its locks when its group is refused for a row that it does not use. A member that has had locks is not returned.
- A sharer is sent back only if its queue has stood for a second.

## What each change gained

These are single runs on four cores of a machine with a load average of 100 to 250, so trust only the large steps. Each row adds to the one before. The count of transfers shows how much CPU a run got.

| HA2's script | Whole transfers | Over 10 s | Longest, s |
| --- | --- | --- | --- |
| Before | 19,175; 23,230 | 137; 71 | 21.2; 16.7 |
| The deadline, kept locks, and leaving a queue | 38,418; 23,264 | 1; 16 | 11.1; 18.7 |
| Not kept: [wound-wait](results/wound-wait.patch) | 27,697 | 7 | 14.1 |
| Sharers stay, and rows' accounts, in place of that | 8,326, beside a second cluster, with 55% of the CPU stolen | 638 | 36.3 |
| Not kept: [holders of locks go before recalls](results/holders-before-recalls.patch) | 19,813 | 74 | 17.3 |

The next table is of `ledgercheck run --seed 701 --secure --payers 150 --duration 100s --faults none`, on five nodes.

| Build | Whole attempts | p99, s | Over 10 s | Hung | Closings of gates |
| --- | --- | --- | --- | --- | --- |
| The deadline alone | 5,011 | 24.4 | 352 | 3 | 12 |
| Kept locks, and leaving a queue | 5,410 | 24.9 | 474 | 0 | 19 |
| Joins look their rows up. Tests shared these cores, and a member's run took up to 2 s. | 2,490 | 39.2 | 474 | 11 | 6 |
| **Triggers do too,** and no fresh start after the deadline, with rows' accounts | 11,372 | 8.0 | 65 | 0 | 0 |

**The wrong guess** was the design's: that K71 was a matter of queues and deadlines. The first two rows gained nothing. It was the planner.

## Wound-wait

The patch needs no new message. A waiter sends `rpc.Hurry` at once, and a younger holder that is itself waiting gives way, if it is whole or a recall.
We also tried it in the simulator, with 60 clients whose whole transfers lock two of 18 rows, and six interactive ones. Each cell has three seeds of 40 s.

| Variant | Whole transfers | Their longest wait, s | An interactive one's, s |
| --- | --- | --- | --- |
| As built | 4,047; 4,485; 5,260 | 4.3; 4.4; 3.2 | 3.6; 4.0; 4.5 |
| Wound-wait | 3,867; 4,013; 4,616 | 4.6; 4.1; 4.4 | 3.9; 4.5; 3.6 |
| Wound-wait, and a recall waits 5 s for its other rows | 4,687; 3,923; 4,422 | 3.4; 4.2; 4.2 | 3.8; 4.3; 4.3 |
| A recall waits for those as long as it has queued | 4,536; 4,157; 3,984 | 4.0; 4.0; 4.2 | 4.8; 5.2; 4.4 |
| Holders of locks go before recalls | 4,596; 4,078; 4,950 | 3.8; 3.5; 3.2 | 5.4; 4.1; 3.9 |
| Recalls always go first | 4,681; 4,673; 5,547 | 4.4; 3.5; 3.6 | 4.3; 3.8; 5.5 |

No variant is outside the range of the built code, so none is kept. Few whole transactions now hold locks, and the holders that matter are interactive, which cannot be wounded.

## Runs on a starved host

The host then had a load average of 200 to 250, and stole up to 55% of the CPU. The finders' other scripts failed there before the changes as well as after them, so these runs show nothing either way.
They are all the runs, with the longest wait of a payment. **They must be repeated on quiet cores.**

| Script | Before | This page's changes alone | With rows' accounts too |
| --- | --- | --- | --- |
| PA3 | 12.9 s | 12.9 s | 58.3 s beside a second cluster; 21.7 s; 16.0 s. No traced attempt took over 8.5 s, so the rest was retries after `53000`. |
| PA4 | not run | not run | 26.5 s |
| LA3 | 37.6 s | 97.8 s beside a second cluster | 97.8 s; 97.9 s beside a second cluster; 18.5 s |

500 fresh seeds from 6890001 passed with `-hot-rows`. `ledger 7103 groups` passed at full length, with none hung. Of its 46,635 whole attempts, 833 took over 10 s, and 618 of those in its overload.
Seed 701 at full size, `ledger 7401 all`, and `groups` and `overlap` with seed 1 have not been run.

## What stands in the way

- A member that needs two rows, both of which interactive clients keep locked, queues for them in turn. Those clients wait for each other in chains. The model above is too mild to show that, but `TestAWholeTransferDoesNotWait10sBehindChainsOfInteractiveOnes` does.
  In six seeds of that, 6 to 13 of some 220 transfers took over 10 s. With the fourth variant it was 2 to 13, and with twice its patience 1 to 16.
- In HA2's load, most groups of over 200 members are refused, for a row that an unshipped transaction has written. Many of those rows are a member's own new key. We guess that a replica has shown it the write of its gateway's lost run.
- K77 is untouched. Interactive transactions that deadlock still pause their rows, and a gate still stays closed for 4 s.
