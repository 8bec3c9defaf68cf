# An ORM's transfer in one trip and one round

**Status:** in use, but the late check of new keys is now [a setting](unique-keys-at-once.md). It replaces the ceilings of [an earlier entry](fewer-trips.md).

**Problem, and how we knew.** An ORM's transfer reads a fee, locks two accounts, updates them, and makes three INSERTs. With real locks the floor is one trip for
the lock and one round for the commit. A trace of each statement showed five waits across the WAN with three nodes in a region, and twelve with one.
Sequences were one cause, and have [an entry of their own](sequences-by-region.md).

## New unique keys

Each INSERT of a uuid locked the key at its leaseholder, while the transaction held its accounts.

| Option | Verdict |
| --- | --- |
| Ceilings: ask for an index's highest key beside the previous lock | It was exact, but served only serials, and only after a lock. Deleted. |
| Take the lock in the background, and do not wait | Not built. It costs the same messages, and a second INSERT that does not wait either is not kept out by it. |
| Assume that the key is free | Not built. Every duplicate would then be found only at the commit, even one that is a year old. |
| **Presume it free if the region's replica has never seen it** | The replica has every prepare from more than about one trip ago, so only a true race is found late. |

The first draft only checked the key again at the commit. But a ledger's unique reference is often its idempotency key. The repeat of a payment would insert the
reference, lock the account, see that the first attempt had taken the money, and tell its user that the funds were lacking. No serial order gives that. So the keys
are confirmed before the client sees an error, or any row that is newer than the replica's view. That check travels beside the request that reads, and so adds no trip.

A key with a version but no row is not presumed. The peek shows prepares as if they had committed, so the deletion may yet abort.

**The cost.** An INSERT no longer keeps a second INSERT of its key waiting, unless it is near its lease or under a savepoint. A race's loser does all its work before it gets `23505`.

## Witnesses

With one node in a region the witnesses are two regions away. Every statement of an ordinary role waited for them before it checked its rights, and each table's first
write did so even for `admin`. That was seven of the twelve waits.

[A model](models/witness/main.go) came first. It tries every order of a gateway's statements, its stops, the renewals of its lease and a REVOKE.

| Rule | The model's verdict |
| --- | --- |
| One round for the whole transaction | A row is shown under a revoked right. |
| Reads leave the witnesses to the commit | The same. |
| A read uses the round of an earlier statement | The same. |
| A read waits for its round, and does not check its rights again | The same. |
| Errors leave the witnesses to the commit | An error shows a row under a revoked right. |
| The commit uses the last round that has ended | A write commits under a revoked right. |
| **A round starts with each statement. One that learns anything or fails waits for it, and checks again. The commit is witnessed after the others.** | It holds in all 40,797 states. |

The commit then has attestations, as a whole transaction's does. To wait for the round before the last prepare would have added a trip.

A SELECT that streams its rows waits before the first of them. These still make a trip of their own, and could be next:

- A transaction's first read, which needs a witnessed timestamp. It could be sent at once, and be accepted if the round has not moved the clock.
- A statement that calls a routine, or draws from a sequence. A value must be above all that were answered, and that is known only from the time.

## The figures

These are three runs of an ORM's transfer at 3bb9d457, as an ordinary role, without TLS, on a machine of 32 cores. **They are too high, by an unknown amount.** To save time each row had a cluster of its own,
and all ten ran at once. Their 118 nodes took 25 cores, and the cores waited for their host for 94, 108 and 67 s. So a statement that makes no trip took 2 to 7 ms. PostgreSQL's six clusters left their cores idle enough.
The figures for cb830dda are from an earlier study on another machine.

| p50 / p99, ms | PostgreSQL, median run | cb830dda | Now, in three runs | Aim |
| --- | --- | --- | --- | --- |
| Three nodes in a region, all clients in us-central | 49 / 54 | 207 / 218 | 101 / 249; 97 / 398; 71 / 95 | 55 / 80 |
| The same on one hot row, commits a second | 21.2 | 5 | 11.4; 12.9; 16.3 | 20 |
| Five regions, uuid keys | 414 / 1,109 | 342 / 477 | 193 / 303; 175 / 624; 155 / 220 | 160 / 250 |
| Five regions, `bigserial`, 5 a second | 417 / 1,110 | 659 / 1,144 | 424 / 1,620; 384 / 632; 373 / 614 | 355 / 550 |
| The same at 50 a second | 412 / 1,097 | 353 / 1,054 | 412 / 1,131; 407 / 1,411; 371 / 518 | 355 / 550 |
| With `order_open_draws` off, 5 a second | | | 196 / 519; 183 / 650; 159 / 307 | 160 / 250 |
| The same at 50 a second | | | 195 / 390; 202 / 983; 165 / 236 | 160 / 250 |
| One node in a region, uuid keys | 414 / 1,109 | 824 / 1,221 | 258 / 435; 257 / 682; 245 / 305 | 260 / 380 |
| pgbench's TPC-B a second, three nodes in a region | 57 | 142 | 88; 90; 95 | above PostgreSQL |
| The same with one node | 57 | 42 | 64; 63; 68 | above PostgreSQL |

No row met its aim in all three runs, but for TPC-B's. Every ledger balanced, and no transfer had an error. The count of trips is at the floor, which `TestAnORMsLedger` checks, but for the
waits of serials that several regions draw, and the witnesses. In the first five seconds of the four runs with serials from five regions, p50 was 208 to 594 ms and p99 795 to 1,757.

### One cluster at a time

These are single runs at b611df48, each on eight cores that were kept ahead of other work. The machine's load was 50 to 270, so a statement that makes no trip still took 1 to 3 ms.

| p50 / p99, ms | Figure | Aim |
| --- | --- | --- |
| Three nodes in a region, all clients in us-central | 58 / 132 | 55 / 80 |
| The same on one hot row, commits a second | 18.7 | 20 |
| Five regions, uuid keys | 148 / 215 | 160 / 250 |
| Five regions, `bigserial`, at 5 and at 50 a second | 359 / 578; 365 / 512 | 355 / 550 |
| Their first five seconds | 473 / 829; 408 / 1,192 | |
| With `order_open_draws` off, at 5 and at 50 a second | 162 / 828; 159 / 244 | 160 / 250 |
| Their first five seconds | 292 / 775; 190 / 1,303 | |
| One node in a region, uuid keys | 239 / 307 | 260 / 380 |
| TPC-B a second, with three nodes in a region and with one | 98; 69 | above PostgreSQL's 57 |

In the first row the commit took 44 ms, which is the round trip to a majority, and the eight statements before it took 11. The hot row is held for 53 ms, of which 44 are that round.
With [joint locks](joint-locks.md) and the change below, one more run of the first two rows gave 59 / 83 and 17.3 a second. The statements took 13 ms in it. The hot row may also have lost by the deletion
of the early recheck, since a waiter now checks the fee again after it has the lock. We did not tell those two causes apart.
At 5 a second the fee's table has too few readers for read leases, so Europe pays a trip for it.

**TPC-B has not become slower. Its leases are elsewhere.** `pgbench -i` leaves the accounts' leases in us-east, under cb830dda as well, and no region has enough of the traffic to draw them.
Four clients in us-central then commit in 75 ms, and they make most of the total. With homes in us-central they committed in 52 ms, and the total was 128. The study's 142 had 46 ms.
One after the other on crowded cores, cb830dda made 61 a second and b611df48 made 56. We did not run that pair on quiet ones.

### Three runs of 0.1.0 beside PostgreSQL

[The benchmarks](../docs/benchmarks.md#a-ledger-as-an-orm-writes-it) have the table. Arrivals were Poisson, at 20 a second unless a row says otherwise, and a wait counts from when its transfer was due.
A run lasted 40 s. Its figures are of the last 15 s, or of the last 35 with serials from five regions. The hot row was offered 40 a second on 15 connections for 25 s, on the cluster of the first row.
TPC-B had a scale of 10, and four clients in each region for 25 s. Nodes had `--memory 512MiB`. The machine's load average was 83 to 448, and its one disk was shared. PostgreSQL's runs came between our first and second rounds.
One more run of TPC-B is left out, since we deleted its cluster's folder by mistake while it ran.

| First five seconds, p50 / p99, ms | At 5 a second | At 50 a second |
| --- | --- | --- |
| `bigserial` | 634 / 1,658; 473 / 1,520; 485 / 1,197 | 409 / 1,383; 401 / 1,181; 418 / 1,172 |
| With `order_open_draws` off | 500 / 1,185; 298 / 1,237; 283 / 1,095 | 218 / 1,174; 214 / 1,249; 191 / 963 |

**The last milliseconds are hops inside the region.** These are the medians of the first row, in ms, from one run of 16 s each.

| | BEGIN | Fee | Lock | Two UPDATEs | Three INSERTs | COMMIT | Transfer | Hot row, a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL | 0.6 | 0.8 | 0.8 | 1.2 | 2.0 | 43.3 | 50 | 20.6 |
| 0.1.0 with `--clocks-never-stop` | 0.6 | 1.4 | 1.1 | 0.8 | 3.9 | 44.4 | 55 | 18.6 |
| 0.1.0 | 0.6 | 2.0 | 1.5 | 1.3 | 5.5 | 43.9 | 57 | 17.0 |

A round to the witnesses adds about 0.5 ms to each statement that reads, locks or draws, and a statement's call to its range about as much. The hot row's target allows 50 ms for each holder, and PostgreSQL itself took 48.5 to 51 here.
Even without witnesses we took 54. We found nothing small to take out, and changed nothing. A statement could ask its range and its witnesses at once, which might save 2 ms of the 7.
With serials from five regions, the median is the lock's trip of 67 ms, three waits for the clock of 71 each, and the commit's 73. That is 353 ms before any statement has run, against a target of 355.

**The tails have two causes that we could see.**

- At 5 a second each of the 15 nodes commits once in 3 s. It asks for the fee's [read lease](read-leases.md) after three commits, and drops it after ten idle seconds. Without it, a transfer from eu-central takes 300 ms and not 205.
  In one traced run that explained all 12 waits over 225 ms after the twelfth second. A longer memory would not mend a run of 40 s, whose nodes are still making their first three commits.
  It would also make more writers of quiet ranges wait for a lease, so we left it.
- In some seconds every commit was slow, from all regions, while the other statements were not. The worst run of the first row had a median COMMIT of 178 ms. PostgreSQL had such tails too, so we take it to be the shared disk. We did not prove that.

## Place keys

A transaction that draws under a row's lock deletes that row's place key. All those keys are in ranges of their own, so an ORM's transfer had two more prepares, and its commit was as far as
their lease. That costs nothing while one region draws, or while all do. It shows when applications in several regions share a cluster. We looked at three ways to end it.

| Option | What stands in its way |
| --- | --- |
| The row's key with a suffix, as for a key's lock | The deletion is a version inside the table. Every check of a span would have to pass over it: those of reads, digests, fences and bulk loads, and the change feed. Otherwise a row that is only locked would refuse its table's scanners. |
| A mark in the leaseholder's memory, like a read's | A new leaseholder must assume that every place has just been taken. So each move of a lease would refuse the open transactions that have drawn, which now outlive it. |
| No place key for a row that is written under a real lock | The row's new version does refuse later commits. But the place must still be read, since a rival that has lost its lock, and only locks, leaves no version. All such rivals would have to retain their locks. |

We built the last. For the first we counted some thirty places that read a table's versions, among them feeds, backups, rewrites and subscriptions, and a deletion that one of them
failed to pass over would be a wrong answer. So place keys do not lie beside their rows, and nothing that is stored has changed. An ORM's transfer simply has none:

- A writer needs no place key if it had the row's real lock, by a witnessed clock, before it drew. Its prepare checks that the lock was never lost. If it was, the next attempt has the place key.
- One that only locks the row, and draws, now commits only if it has kept its lock. `FOR UPDATE` had that rule already.
- Everyone who draws relies on the row's version, as the writer may leave nothing else.
- A lock waits for the record of a speculative run that only locked the row.

Two ORMs shared a cluster of 15 nodes, each with tables of its own. One sent 25 transfers a second from eu-central, and the other 8 from us-central. These are single runs on eight cores.

| Medians, ms | us-central: commit | transfer | eu-central: commit | transfer |
| --- | --- | --- | --- | --- |
| Before | 129 | 162 | 107 | 143 |
| After | 46 | 64 | 95 | 112 |

**What is left.** Speculative runs, groups, transactions that only lock a row, and those that read the clock after a lock that no witness has followed, still prepare in the shared ranges.
