# Who gets a lock next

Status: in use. This entry dates from fe7fe50.

**Problem, and how we knew.** An outside check saw a hot row take no write for 16 and 18 s after a region failed, while an index on its balance was being built. We blamed the failover
and the build. The clients' record showed that waits were 6 s long *before* the fault, with about one commit a second: the index had turned additions into locks, and transfers took two of four rows
in either order. Locks went in order of arrival. So a transfer that held A waited behind everyone who wanted B, each of whom then wanted A, deadlocked, was found at the leader's next visit
400 ms later, and went to the back of the queue. The build, which locked rows too, was only one more in it.

The simulator shows it with no SQL: twenty clients, four rows in four regions, 40 s, and one region killed (`TestALockQueueKeepsMovingWhenARegionIsLost`). Each line adds to the one before; four seeds.

| | Commits | Deadlocks | Longest wait, s |
| --- | --- | --- | --- |
| In order of arrival | 36 to 43 | 73 to 89 | 49 to 61 |
| The oldest transaction first | 101 to 105 | 35 to 44 | 20 to 30 |
| A transaction that is run again keeps its age | 101 to 122 | 38 to 43 | 12 to 16 |
| A waiter that holds locks is told at once who is in its way | 118 to 137 | 45 to 50 | 10 to 13 |
| An older waiter has the younger holder look for a circle | 120 to 163 | 49 to 55 | 10 to 13 |
| Those that hold locks always go first | 175 to 186 | 21 to 26 | 9 to 11 |
| **... only as if they were 5 s older** | 176 to 183 | 22 to 28 | 9 to 11 |

**The choice.** The last. "Always" would starve a payout, which locks the merchant first, for as long as payments that lock it second keep coming. Aborting a younger holder outright (wound-wait) was not built: it fails transactions
that PostgreSQL would not.

With the outside checker on five real nodes (8 cores; kills, cuts and silent losses, with schema changes), the time until hot rows took a write was over 10 s in 6 of 65 faults before, and 18.1 s at worst.
With this and the [new build](busy-backfill.md) it was at most 7.6 s in 70.

**What is left.** A queue is as long as its clients make it: a row that is locked across regions changes two to five times a second. The scenario allows the unluckiest transaction 15 s and demands 140 commits. **Beyond its four usual seeds it sometimes fails:** of 200,
one waited 15.07 s and one had 134 commits, and an earlier build had a wait of 16 s in 100. That is not mended. The time for which a row takes no write, which is what promise 3 bounds, was 6.4 s at worst.

## A second look: can no wait be over 10 s?

**Status:** met on real processes in every run; missed in the simulator's scenario, whose clients also idle for up to
1.5 s while they hold their locks.

[Validation](validating-errors.md) made the queue slower: a waiter that is given a fresh row must first recheck the row
that it already holds. On a new seed the scenario then failed its limit of 140 commits. The table is from
`go test ./internal/sim -run TestALockQueueKeeps -stories 100 -v`, around 21239bf and e49a1b1. It gives the median over
the seeds, and then the worst seed.

| | Commits | Longest wait, s |
| --- | --- | --- |
| eb4638d (33 seeds, until one failed) | 174; 141 | 10.5; 15.1 |
| With validation | 160; 127 | 11.1; 17.2 |
| ... and a lock's answer holds up to the range's highest timestamp | 160; 126 | 11.1; 17.3 |
| **... or rather, the recheck runs beside the holder's commit** (`kv/txn/early.go`) | 175; 146 | 10.6; 14.7 |
| The same, with a head start of 3 s for those that hold locks | 168; 124 | 10.1; 14.9 |
| The same, with 2 s | 163; 129 | 10.1; 14.7 |
| With validation, and strictly the oldest first (60 seeds) | 132; 112 | 10.9; 12.5 |

The third row was ten lines, gained nothing, and was dropped without a commit. The last three change one constant.

**A wrong guess.** We expected a fairer order to cut the longest wait. It trades commits for fairness almost one for
one. Twenty clients at four commits a second wait 5 s on average in any order, and the failover and a few idle holders
add 3 to 6 s. Failing a waiter after 8 s would meet the figure and help nobody, as its client starts again, so it was
not built. What did change for fairness: a client's own retry after `40001` or `40P01` now keeps its age, as the
gateway's retries always have.

At 5598af3 the scenario still fails on 1 seed in 100, with 139 commits (median 172), and its longest wait is over 10 s
in 77. A head start of 8 s, tried without a commit, gave 179 commits and never fewer than 147, but two seeds then waited
over 15 s. A trace of the failing seed shows clients that idle with their locks for up to 2.3 s while all others wait.
**That is not mended.**

On five real processes, with twenty clients that do not idle, for 40 s, and us-west lost after 15 s:

| The longest wait for a commit, retries included, s | eb4638d, killed | e49a1b1, killed | Frozen, two runs |
| --- | --- | --- | --- |
| One statement at a time, `FOR UPDATE` in any order | 7.3 | 8.1 | 8.6, 6.8 |
| The same, in order of key | 8.8 | 8.7 | 8.0, 8.2 |
| Sent whole, `FOR UPDATE` | 5.7 | 6.7 | 6.0, 7.8 |
| Sent whole, with an index on the balance | 7.1 | 7.9 | 7.3, 7.3 |

So that workload met the figure before too, and this work has not made it faster. Only running such transactions where
their rows are can do that.

## A third look: where the time goes

**Status:** met by `regionfast bench locks` on a quiet machine, but see the last section. The simulator's scenario still misses it, and the reason is
its clients' idling, not the lost region.

We took the scenario apart, over 60 seeds for each line. The last column counts the seeds with a wait over 10 s.

| The scenario | Commits, median; least | Longest wait, median; worst, s | Over 10 s |
| --- | --- | --- | --- |
| As it is | 172; 139 | 10.6; 14.9 | 45 |
| With no region lost | 172; 135 | 10.2; 13.9 | 34 |
| With clients that do not idle | 246; 234 | 7.8; 9.7 | 0 |
| With neither | 239; 218 | 7.4; 9.7 | 0 |

**A wrong guess.** We had blamed the failover for 3 s of the longest wait. It adds 0.4 s. A row changes hands every
260 ms: 45 for the grant, 50 of idling on average, 120 for the commit and 45 for the outcome. Two pairs of rows are
seldom in use at once, since a transaction that gets its first row usually finds its second taken.

Then we tried other orders for the queue. None was committed, as each changes only the function `seniority`.

| Who goes first | Commits, median; least | Longest wait, median; worst, s | Over 10 s, of 60 |
| --- | --- | --- | --- |
| Holders of locks, always | 178; 151 | 11.5; 15.5 | 49 |
| Holders, until a waiter is 4 s old | 163; 128 | 10.2; 17.7 | 31 |
| Holders, until a waiter is 6 s old | 167; 126 | 10.2; 13.2 | 32 |
| Holders, as if twice as old (150 seeds, with the next change) | 172; 134 | 10.2; 16.6 | 34 |
| **Holders, as if 5 s older, with the recheck beside the second lock** | 178; 153 | 10.7; 14.4 | 44 |

Again a fairer order only buys more deadlocks. The one real waste was in a quarter of the commits: a transaction that
had queued for its first row found its second lock free, and only then made the trip to recheck the first. That trip is
now made beside the request for the lock (`kv/txn/early.go`). Without idling it gives 258 commits for 246.

**What is left.** The scenario first fails on seed 118, with a wait of 16.6 s against its limit of 15.
Without idling, 10 seeds of 400 have a wait over 10 s, and the worst is 12.2 s. The goal of 3 s is out of reach of any
order: twenty clients at six commits a second wait over 3 s on average. Telling the next waiter of a commit directly,
and not through the leaseholder, would save at most a sixth. Sent as one batch, the same transactions commit in groups
and meet the goal. PostgreSQL does far worse here, as it takes a second to find each deadlock:
[the results](results/2027-01-01-ledgers.md) have both.

## Other regions, and silent cuts

All of the above lost us-west. `regionfast bench locks --lose REGION --lose-how HOW` gave these longest waits, in single
runs of 40 s on a busy machine:

| Longest wait, s | us-east | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- | --- |
| Killed | 9.9 | 7.6 | 8.7 | 8.6 | 6.8 |
| Cut off | 8.5 | 8.8 | 7.9 | 8.4 | 8.3 |
| Commits a second | 4.3 | 5.0 | 5.8 | 5.3 | 5.9 |

The manner of the loss makes no difference. The region does: without us-east every quorum is farther away, a row changes
hands more slowly, and the median wait is 4.3 s. The longest is about twice the median in every run, so **with us-east
lost there is no margin under 10 s.** On a machine that was short of CPU, three of six later runs went over, to 12.4 s.
