# Serial ids with no trip

## The problem, and how we knew

Rails, Django and JPA give every table a `bigint` serial. [K6's fix](bugs/k6-sequence-goes-backwards.md) made each statement that
draws wait two trips, and [ids under a lock](bugs/new-ids-under-a-lock-without-a-write.md) stopped additions commuting. An
SQLAlchemy ledger made 22 transfers a second where PostgreSQL made 91, and the standard transfer with `bigserial` keys collapsed
at 3,000 a second. The floor is no trip for the id, and one round for the commit.

## The design

Each value comes with a timestamp, *behind*. Its transaction commits above that, and all that commit up to it have lower values.
Place keys and versions already rested on that sentence, so they needed no change. There are three ways to make it true.

| The sequence is | Behind is | Where, in `sql/sequence` |
| --- | --- | --- |
| quiet | the commit of the value's reservation | `ordered.go` |
| busy on one node | that node's `Latest`, while it holds the right | `right.go` |
| busy on several | the end of the tick of `Latest`, whose values a stored span gives out | `schedule.go` |

The stored position is always beyond all that a right or a span can yield. So backups, restores and dumps of the row need no new
rule, and a reservation beside a span is in order if it commits after that span. A bulk statement uses exactly that.

## Groups or exact commits

Ids under a hot row must still commit in order. Groups give that already. The rival is the *exact commit* (`kv/txn/exact.go`), at a
timestamp that is chosen with the ids, so that additions commute. Commit 3092c0b3 has groups alone.

These are three alternating runs on a machine of 32 cores. It was not quiet: its CPUs waited for the host's for 7, 97 and 133 s in
the runs with groups, and for 522, 133 and 573 s in the others. Steps lasted 5 s, and the first includes the cold start.

```sh
regionfast bench ledger --schema serial --cores-per-region 2 --accounts 200000 --ranges 400 --memory 3GiB --duration 5s --drain 3s
```

| | Offered | Achieved | p99, ms |
| --- | --- | --- | --- |
| Groups | 500 | 750; 707; 729 | 1,475; 1,442; 2,347 |
| | 4,000 | 1,535; 1,358; 1,185 | 8,700; 8,913; 9,110 |
| | 8,000 | 1,638; 1,240; 973 | 10,043; 10,093; 10,109 |
| Exact | 500 | 420; 736; 607 | 8,241; 2,716; 4,874 |
| | 4,000 | 397; **3,996**; 674 | 10,158; **163**; 9,732 |
| | 8,000 | 103; 2,103; 603 | 10,043; 9,994; 10,322 |
| No serial ids | 11,000 | 5,225; 11,016; 11,286 | 9,077; 161; 541 |
| | 15,000 | 13,933; 15,072; 7,779 | 1,704; 166; 9,519 |

The exact runs were stopped during a higher step, so their ledgers were not checked. **The target, a p99 of 200 ms at 70% of the
plain peak, is missed:** the one fair run held 27% of it. Groups held no step. But exact commits could also stay collapsed, and
were then worse than groups. We found that again with all five regions on three shared cores, at 300 a second, 9 s after a cold start:

| | p50, ms | p99, ms |
| --- | --- | --- |
| Groups | 202; 193; 194 | 609; 650; 648 |
| Exact, as above | 139; 247; 112 | 2,462; 5,571; 161 |
| With no look-up of the idempotency key before an exact commit | 166; 4,645 | 4,809; 14,500 |
| And such a statement is never shipped wholesale | 126; 124; 118; 115 | 885; 319; 329; 520 |

The cold start ships everything. Groups and exact commits then refused each other, and those refusals and the clients' repeats
counted as contention, which kept half of the runs shipped. The last two changes have not been measured on the larger machine.

## The ORM ledger

`--schema orm --accounts 100000 --rate 100`, on the same three cores, one run of 20 s each. It makes no exact commits, so this is
the gain of the schedule by itself. Medians are from us-east, us-central, us-west, eu-west and eu-central.

| | p99, ms | Medians, ms |
| --- | --- | --- |
| Before | 25,035 | 473; 1,055; 1,413; 1,528; 1,815 |
| After | 921 | 72; 262; 486; 532; 663 |
| PostgreSQL | 1,507 | 321; 45; 411; 906; 1,085 |

The right's gain has not been timed.

## Wrong guesses

- Exact and plain values first shared a node's run. A plain value of a later node could then commit before an exact one of the same
  tick. All plain runs now come first.
- A block was to commit at the end of the last span. The model found that the span's last exact commits lie one tick later.
- "After one miss, take locks" cannot recover. One exclusive lock on the hot row refuses every exact commit for a trip, and all of
  those then take locks. So a run that misses draws again, and all nodes give up only in the same fifth of each two seconds.
- Members that only add made their row count as hot, so nobody ever went back from groups. That was [U4](bugs/u4-payments-stay-shipped.md).

## Fewer reruns

Counting how each run ended showed what gave way. A range refused every exact record that arrived after its timestamp, so a stall
of 100 ms made all transfers run twice. Now a late record is judged by its own keys (128b7871, [since undone](bugs/new-late-exact-record.md), so the figures below need new runs), a run that meets a lock
queues for the shared one, and the lead follows the distance to the rows. On 32 cores, whose CPUs waited for the host's for
65 to 285 s a run, with two cores a region and steps of 7 s, p99 in three alternating runs was:

| Offered | Before (274e5aa9), ms | After | No serial ids |
| --- | --- | --- | --- |
| 500, from cold | 4,555; 5,194; 4,080 | 3,883; 2,834; 3,686 | |
| 4,000 | 3,469; 175; 165 | 186; 186; 186 | |
| 6,000 | not reached; collapsed; 188 | 189; 205; 211 | |
| 8,000 | 285, in the third | collapsed; 272; collapsed | |
| 12,000 | | | collapsed; 199; 181 |

**The target of 70% is still missed: this is 40 to 50%.** Such a transfer has about eight prepares where the plain one has three,
since rows that are keyed by a serial and their indexes by account lie in other ranges than the accounts.

A cold start lingered for two more reasons. An executor that was shipped every draw seemed to be the sequence's only user. And a
gateway never saw its transfers wait for their second sequence. With both mended, p99 from cold was 2.8 to 10.2 s in four runs on
one core a region, against 4.9 and 6.3 s before. That shows no gain.

**One idea failed.** An exact commit that has waited for admission is late, gives its credits back, and runs again on overdraft. We let
it keep them and draw again before it sent anything, with leads of up to 400 ms. On one core a region, five variants answered 65
to 3,533 of 4,000 a second, and two stayed collapsed afterwards. The build without them answered 3,983. The simulator's ledger, given
exact commits at 300 a second, does not collapse with or without it.

At 576aed97, on one core a region that nothing else used, one run held 4,000 a second with a p99 of 186 ms. Another held 3,000
and collapsed at 4,000. The plain transfer held 6,500, and still answered 9,200 when it was offered 9,500. With two cores a region,
of which other work took two thirds, the serial one collapsed at 2,000.

## Why it stays collapsed

These are single runs on a shared machine, with two cores a region. Other work took half of those cores in the first, and about a tenth in
the second. So they show causes, and no gain. The peak since the late record's rule was undone has not been measured here.

```sh
regionfast bench ledger --schema serial --accounts 100000 --ranges 400 --memory 1GiB --cores-per-region 2 \
  --duration 6s --warm-up 2s --drain 1s --rate 500,3000,9000,3000
```

| Achieved, when offered | 3,000 | 9,000 | 3,000 again |
| --- | --- | --- | --- |
| ef833857 (200,000 accounts, steps of 7 s) | 3,026 | 526 | 268 |
| Credits are taken before the draw, by reruns too | 3,015 | 1,026 | 1,053 |
| And a gateway halves its exact runs while most are late | 2,968 | 3,018 | 439 |

Counts of how runs ended, and dumps of goroutines, showed four things.

- Admission holds no exact commit back. One that waits for credits is then late, passes them to the next, and runs again as an admitted
  transaction, up to 24 times.
- Queues that admission accepts, of about 20 ms each, are already too long for a lead of 200 ms. Its windows stay wide while most runs miss.
- Hundreds of runs at a time wait for a range's leaseholder after they have drawn, and are then late. We suspect splits and moves of the
  tables' last ranges, and have not shown it.
- The last step comes after some seconds with no transfers, so its schedules have run out. It may be a cold start more than a lasting
  overload: the nodes' queues were empty in it. A cold start at 3,000 a second, with both changes, achieved 884 over 14 s.

**Neither change makes it recover, so neither is in use.** Their code is in [a patch](results/early-credits.patch).

## What to do next

- Beyond its peak this load still collapses, and may stay so. Make the simulator show that first.
- Every transfer prepares at the last ranges of two tables, which nothing splits ahead of their keys.
- A cold start under load spends three to ten seconds between groups and exact commits, until its hot rows have cooled.
- Place keys still share one prefix. Exact commits have none, but each interactive transfer prepares in that range too.
- A node whose clock has been stopped can draw a low value until it notices. The guarantees now say so.

## An attack

Someone who had not written it found two faults, both by reading:
[an index build did not wait for an exact commit](bugs/new-barrier-passes-an-exact-commit.md), and
[`last_value` fell behind after `CACHE` was raised](bugs/new-last-value-behind-a-cached-block.md).

Then 35 clients in five regions sent 18 shapes of transaction, whole and one statement at a time, for 55 to 150 s a run. Their
record was checked for unique ids, order in each session, order in real time, `last_value`, running balances, sums and three pollers.

| Beside the load | Transactions | Wrong |
| --- | --- | --- |
| Nothing | 16,000 | 0 |
| Kills, pauses and cuts, in two runs | 40,000 | 0 |
| The same faults at the one node that had all clients but one | 21,000 | 0 |
| `setval`, `INCREMENT`, `RESTART`, COPY, a new `integer` column, a dump and a backup | 14,000 | 0 |
| Index builds, splits, `TRUNCATE ... RESTART IDENTITY` of a second table, and a restore | 27,000 | 0 |

The dump and the restore both had the sequence above every row. The new indexes were not compared with their tables.
The runs did find that [TRUNCATE lost to steady inserts](bugs/new-truncate-of-a-busy-table.md), which is older.

There was about one miss for each exact commit, where the lead aims at one in 400. The machine was overloaded and some clients
locked the same rows, and we did not tell those causes apart.
