# Joint locks: a member is refused once

**Status:** in use. It replaces the recalls of [group commit](group-commit.md), and is the design that [an earlier entry](hot-rows-and-lockers.md) left unbuilt.

**Problem, and how we knew.** With no fault, 2% of the payments of that entry's `ledgercheck` command waited over 5 s. A trace of every group, recall and run showed
that 71 of 127 large groups were refused, and that one member was refused 17 times. About 13 transactions a second committed outside the groups, on the same 240 accounts.
A large group uses a hundred of those, so without locks it nearly always met one. With locks it often met those of another recall.

| Option | Verdict |
| --- | --- |
| One owner for all the executor's locks, as that entry proposed | Not built. A commit releases all its owner's locks, an owner has one age and one waiting request, and the search for deadlocks knows one wait for each. All three would have had to change. |
| A recall for each member | Not built. A thousand members would be a thousand places in the hot row's queue, and other clients would be refused for its length. |
| Keep newcomers out of a retry, as before | Each refusal then costs them a round, and they are refused in their turn. In the simulator, 52 groups were refused for 53 that committed. |
| **Many owners, whose locks pass each other** | One flag on an item. The leaseholder lets one gateway's joint locks and joint prepares overlap. |

Since the executor's locks are in no member's way, the reservations for retries, the cohorts, and the yielding and superseding between recalls are deleted.
A group no longer commits in a recall's name. Nothing about safety changed: a group is validated by value, whatever locks it has.

After a refusal or a missed lock, for two seconds, a newcomer to a recalled row also has its rows locked before it joins. Newcomers share one request every 10 ms.
That trip is beside the hot row's rounds, and not between them.

**The bound.** A member is refused, has its locks, and commits in the next round. If another transaction holds a row, the member waits its turn by age. It can still be refused again for
what no lock covers: a span, a new key, a row that it only reads and that is not yet hot, a row that its next run uses for the first time, a schema change, or a lost lease.

## What each change gained

These are single runs of that command, on a shared machine whose load is given. "Pinned" runs had eight cores ahead of other work. Each row adds to the one before.

| Change | Load | Payments | p50, s | p99, s | Longest, s | Over 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| None | 89, pinned; 86 | 5,924; 5,448 | 0.70; 0.77 | 5.9; 5.7 | 9.8; 9.9 | 106; 105 |
| Joint locks | 108 | 6,582 | 0.60 | 6.1 | 21.1 | 122 |
| A transaction that ends in ROLLBACK is shipped, if its text writes | 125, pinned; 165 | 9,011; 6,361 | 0.45; 0.74 | 4.7; 5.4 | 21.4; 36.0 | 76; 78 |
| Fewer members are sent back, and a rerun locks the row that it lost | 98, pinned | 9,863 | 0.42 | 4.6 | 13.9 | 87 |
| One that ends in ROLLBACK is shipped whatever its text | 265, pinned; 220; 379 | 10,204; 6,409; 3,899 | 0.47; 0.74; 1.27 | 2.8; 3.7; 6.2 | 7.2; 5.2; 7.0 | 5; 1; 142 |
| A function that reads a hot row before its first write is shipped (two other seeds) | 254, pinned; 138, pinned | 11,290; 11,313 | 0.45; 0.45 | 2.3; 2.3 | 9.0; 19.0 | 5; 3 |

In the simulator, 40 clients pay one hot row from 17 others, which six more clients keep adding to and locking. The old recalls committed 1,014 to 1,123 members in 12 s, with 52 to 58 refused groups.
Joint locks commit 1,850 to 1,881, with one.

## Wrong guesses, and what failed

- **Joint locks alone made the longest wait twice as long.** The groups now leave no gaps. So a whole transaction that took real locks waited for the recalls to drain at each of its rows, and held the others meanwhile.
  One that read a hot row before it locked it lost all its sixteen runs. The tail came from about one payment in a thousand that did not run as a member.
- **Those had been sent back for three reasons.** They ended in ROLLBACK. They had lost a turn of 20 ms thirteen times on a busy machine. Or they had read a row FOR SHARE that somebody held for a moment.
  Now the first are members, the second get turns of up to 320 ms, and the third wait for 1 s.
- **Some were never shipped.** `SELECT debit(...), credit(...)` does not show that it writes. If it met a hot row in a plain read, it stopped speculating before its first write, and so was never found out.
  Our trace left out the transactions that seemed only to read, and we found these by sorting the slow payments by their form.
- **A recall has a head start in the row's queue, and passes its own executor's locks.** By reading, it would then have kept a client waiting for 5 s. So a recall that has missed a row first lets the executor's own locks on it go.
- **A waiting addition did not stop new joint locks, and 0.1.0 has that bug.** Only a waiter for the exclusive lock marked its row as queued. That had been enough while every lock ended in a handover.
  In an [outside check](results/2027-01-10-recorded-check-of-0.1.0.md), 300 payments to a merchant waited behind the executor for minutes. They counted as one turn, so they did not leave the queue, and they held their payers' rows, so the executor stayed cautious.
  An addition that waits for a joint lock now marks the row too. In the simulator its longest wait fell from 8.3 s, which was all of the load's time, to 0.5 s.

## Four more rules, after 0.1.0

We traced every run of each transaction that took over 2.5 s, and each of its calls. In each of four runs that had waits over 5 s, the cause was a whole transaction with real locks, and most of the slow payments had only waited behind it.

| What the trace showed | Rule |
| --- | --- |
| Five payments summed a hot account's entries through an index, and so had 515 to 605 keys. They were sent back. | The limit of 512 counts only writes and locks. Reads by key have the bound of those by span, 2,048 rows. |
| Two sharers waited 1 s behind those, were sent back too, and took 5.7 and 8.1 s. | After each second the executor tries the shared lock. It sends the member back only if that is granted. This needs no new message. |
| In the load's first second, a payment from Europe locked the hot row before anybody knew it to be hot, and held it for 3.5 s. | A run that is under 2 s old, and can be shipped, gives its locks up if one of those rows becomes hot. |
| A `FOR SHARE` waited 10 s behind joint locks, and held another row meanwhile. | The rule for waiting additions, above. We also tried marking the row behind a joint record. Sixty seeds showed no need for that, so it is not in use. |

The first rule by itself let a reader of 1,000 changing rows get 33 groups refused in the simulator. So such a member is sent back after four refusals, as one that scans is.

These are all the runs of the command, at a load average of 180 to 340. Each made 10,300 to 11,800 payments. The first three rows had eight cores ahead of other work, and the others four.

| Build | Seeds | Longest wait, s | Over 5 s |
| --- | --- | --- | --- |
| 0.1.0 | 1 | 5.3 | 1 |
| 0.1.0, traced | 2 | 8.1 | 2 |
| The first two rules, traced | 3; 4; 5; 6; 7 | 2.6; 5.6; 11.2; 14.9; 3.1 | 0; 33; 9; 27; 0 |
| All four, with the mark behind records, traced | 4; 5; 6 | 3.1; 4.5; 4.6 | 0; 0; 0 |
| All four, as in 12b0eda0 | 1; 2; 3 | 3.3; 2.7; 4.8 | 0; 0; 0 |

After one run with the first two rules we thought that the aim was met. The next three were worse than 0.1.0's two, and showed the other two causes.

`checks/run ledger groups` passed with seeds 1, 2 and 3 on the build of the fourth row, on four cores each. An earlier run with only the first two rules failed: three payments got no answer in 45 s, across faults.
That run had no cores of its own, and 26% of the relay's writes were late, against 4 to 6% in the three that passed. We do not know how much of that failure was the machine's.

## What it costs

- While other transactions are using its rows, each member makes one more trip, and each of its rows is locked and released.
- A client that wants a hot row's lock waits for the recalls that have it, which is up to three rounds. It was one or two.
- A sharer that draws may wait for 1 s behind another sharer, which in PostgreSQL it would not. While it waits behind anybody, it costs one request a second.
- A run that gives its locks up does up to 2 s of work again.

`bench ledger --function --rate 700`, on eight shared cores, had a p50 of 294 ms before and 310 after, in one run each. We have not measured the groups' peak since.

## What stands in the way

**No payment waited over 5 s in the last six runs, but three of them came within half a second of that, and nothing bounds it.** The one of those that we examined had guessed wrong, lost two runs with real locks from Europe, and was then shipped.

A transaction that is sent back to its gateway is never shipped again, so only its sixteen tries bound its rounds. That still happens to one that reads over 2,048 rows. Before 0.1.0, one that was sent back also scanned a hot row that it never locked.
It lost seven runs of 1 to 3 s, we think to the groups on that row, and took 19 s in all. A rerun locks only the rows that it goes on to write. For spans it would need a fence or a reservation, as a batch job has.

Two pauses on hot rows are unchanged:

- Transactions that take real locks can still deadlock, and the simulator still finds a seed in which 16 commits take 3 s.
- `LOCK TABLE` stops a table's groups for 4 s, since its gate stays closed for that long. A closing could state its own term: half a second for the first, and 4 s for one that follows another.
  That changes a stored row, and costs a periodic locker's writers a second refusal. It is not built.

## Groups and exact commits

We measured whether groups alone could carry `--schema serial`. These are three runs of each, in turns, on a quiet machine of 32 cores, whose cores waited for their host for 4 to 46 s a run. They are from before joint locks.

```sh
regionfast bench ledger --schema serial --secure --cores-per-region 4 --accounts 200000 --ranges 400 --memory 3GiB \
  --duration 5s --warm-up 2s --drain 2s --rate 1000,2500,5000,8000,11000
```

| Offered | Exact commits: achieved | p99, ms | Groups alone: achieved | p99, ms |
| --- | --- | --- | --- | --- |
| 2,500 | 2,507; 2,495; 2,512 | 182; 173; 177 | 1,898; 1,724; 1,807 | 6,414; 5,767; 5,767 |
| 5,000 | 5,008; 5,000; 4,962 | 178; 173; 185 | 2,281; 2,005; 2,123 | 8,061; 7,635; 7,930 |
| 8,000 | 7,986; 7,962; 8,001 | 193; 186; 229 | 1,887; 1,893; 1,973 | 8,897; 8,847; 8,602 |
| 11,000 | 11,684; 10,928; 11,315 | 796; 253; 314 | 2,168; 2,821; 1,846 | 9,060; 8,946; 9,044 |

Groups carry a quarter as much, and that is one node's limit, however large the cluster. **So exact commits stay.** The two now have one rule, which only the executor applies: a row is the groups' while members that must see it contend
for it, and otherwise the exact commits'. Gateways used to let a run try an exact commit four times a second, to find out. That is deleted.
From a cold start at 1,500 a second on eight shared cores, p99 was 1.6 s and then 191 ms before all these changes, and 1.8 s and then 189 ms after them, in one run each.

## Smaller deletions

- `kv/txn/early.go` rechecked a waiter's reads beside its holder's commit. It gained [5 to 9% in simulation](lock-queues.md), for interactive transactions on far hot rows. It is deleted, with the leaseholder's message for it, and no test's limit changed.
- `kv/txn/foresee.go` stays. By itself it halves a look-up through a far index, from two trips to one. From eu-central to us-east a trip is 92 ms, and `TestAnIndexAndItsRowShareOneTrip` allows 130.
