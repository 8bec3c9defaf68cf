# One-shot transactions run on the nearest replica, and are validated by value

**Status.** In use since fededce. `kv/speculation.go` has the contract, `kv/replica/peek.go` the reads,
`kv/txn/speculate.go` the gateway's side, and `sql/speculate.go` the session's.

## The problem, and how we knew

Our own transfer only adds to balances, so it needs no read. Most ledgers lock both accounts, read them, and store the
running balance in each entry. Each lock and each read was a trip to a leaseholder. The open-source ledger pgledger,
whose transfer is one PL/pgSQL function, took 71 ms from the leaseholders' region and 286 ms from eu-central.

Every region has a replica of every range, and a prepare already checks all that a transaction relies on. So a
transaction whose client sees nothing until it ends can run on its own region's rows and take no lock. That is
optimistic concurrency control (Kung and Robinson, 1981). What had to be decided was where the rows come from, how they
are checked, and what happens when the bet is lost.

## How a read is checked

1. **By timestamp:** "no version after the one that I saw". Not built. Two additions can commit at one timestamp, an old
   timestamp is below the garbage collector's threshold, and a missing row has none. A scan needs the replica's closed
   timestamp, which is 1.3 s old, so it would lose to the client's own last insert. Safety would also rest on every
   source of rows being right.
2. **By value,** which we chose: the prepare carries a digest of each row and span, and the leaseholder compares. NOrec
   (Dalessandro and others, 2010) does this in shared memory.

With digests nothing depends on where a row came from. A replica may be behind, in recovery, or show a write that later
aborts, and the worst result is a refusal. The price is that the leaseholder reads each span again, so a speculative run
is limited to 2,048 rows or 1 MiB. The digest is SHA-256 cut to 28 bytes, because users choose the rows.

## Where the rows come from

A follower applies an outcome up to 1.3 s after the commit. A client that sends one transfer after another on one
account would always be shown the balance before its last.

`TestOneTransferAfterAnotherTakesOneRoundEach` counts the calls of 20 transfers in a row:

1. **The stored rows alone** (now the planted bug "peeks see only applied rows"). Most transfers fall back to locks, and
   take four calls: two locks, a scan and the prepare.
2. **The stored rows, with the gateway's own recent commits on top.** This was the plan, and was not built. It loses
   when the client changes gateways or another region has just paid the account, and every commit must feed a cache.
3. **The stored rows, with the prepares in the replica's log on top,** which we chose. Each transfer takes one call,
   from every region, and also 200 ms after another region's last transfer.

A follower receives a prepare at about the moment at which the gateway learns of the commit, whoever that gateway is,
and nearly every prepare commits. Only a replica that is being peeked at indexes its log, so the plain transfer does not
pay: `BenchmarkTransfer` makes the same 25 allocations, and its items take no more bytes on the wire.

Three details came with that choice:

- A second run would see its own first run's records, which have aborted. So a peek names its transaction.
- The abort of a speculative record goes into the log at once. Other outcomes wait up to 500 ms for company.
- The gateway sends a commit's outcome before it answers the client. The next transfer takes no lock, so it would be
  refused if its prepare arrived first. That costs a switch between goroutines, and no trip.

## When the bet is lost

A refusal names the keys. If they were only out of date it brings their rows, and the transaction speculates once more:
two rounds in all. If others are using them, it runs again with locks, and the gateway stops speculating on those keys
for 1 s, doubling to 16 s while they stay contended. `kv.LostSpeculation` carries the keys to the session.
Since 264562c, the session first tries to have such a transaction [commit in a group](group-commit.md).

`TestAHotRowIsNoWorseForSpeculationAndIsForgotten` simulates ten clients on one row for 20 s:

| Option | Commits | Wasted rounds |
| --- | --- | --- |
| Locks from the start | 86 | 0 |
| Always speculate first | 86 | 95 |
| **Remember the contended keys** | 86 | 30 |

We considered taking real locks on the contended keys and peeking at the rest. That would hold a hot lock for less time.
But a run would then wait for seconds on rows that nobody has validated, and could no longer be given a time limit.

## What outdated rows can do

They can be of different ages, so a run may see a cycle in a tree, or an index entry with no row. The rules are those
that [guessing](whole-transactions-in-sql.md) had already: answers are held back, and nothing lasting may be done. Three
are new. A run has 500 ms, or a quarter of `statement_timeout`. Running out of memory only ends the run. And an error is
shown once one Recheck has confirmed every row and every guess before it; until aa6f6f8 a decline ran again with locks.

One effect does last: a run that is led astray may call `nextval` more often than the true one, which leaves a gap.

## The figures

pgledger, unchanged and with no placement, on `regionfast demo`. Two clients in each region each have two accounts, and
send one call after another for 20 s (5 s for reads and declines). These are single runs on a machine with a load
average of 60 to 110 on 32 cores, so each includes 6 to 12 ms of waiting for a core. The leases were in us-east.

| Median wait, ms | us-east | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- | --- |
| A transfer, at the parent of fededce | 71 | 135 | 213 | 244 | 286 |
| **A transfer, at aa6f6f8** | 72 | 75 | 75 | 103 | 107 |
| The network alone | 65 | 68 | 68 | 95 | 95 |
| A decline, before | 1 | 127 | 266 | 287 | 366 |
| **A decline** | 1 | 32 | 68 | 73 | 92 |
| An account's entries, by an index and a join, before | 1 | 95 | 200 | 214 | 274 |
| **The same** | 1 | 32 | 67 | 72 | 92 |

With one account in every transfer and 50 clients, both builds made 189 transfers.

`regionfast bench ledger --function --uniform --rate 1000,5000 --duration 15s --seed 1`, on the same busy machine:

| p99, ms | 1,000/s | 5,000/s |
| --- | --- | --- |
| The parent of fededce | 311 | 3,236 |
| b921b1a | 161 | 342 |

The target of 200 ms at 5,000/s is **not shown**. That machine could not carry the rate: three later runs gave 13,730
ms, 405 ms and, for the plain transfer, 5,841 ms. It has to be measured on a quiet one. But 500/s on 100,000 accounts
collide as often as 5,000/s on the default million, and that gave a p99 of 157 ms and a p99.9 of 162 ms with seeds 1
and 2, where the network alone allows 153. So lost bets do not reach the p99.

At 01c0baf, with a load average of 35, 5,000/s gave 278 ms. Local transfers had 271 ms too, and 5% of the relay's writes
were late. pgledger with ten clients in each region then had medians of 73, 76, 76, 103 and 103 ms.

3,000 simulator seeds from 5000 were clean at aa6f6f8, and 2,000 from 20000 with the lower timestamps described below.
Taking out the check of rows, of spans, or of a reader's peeks is caught by seed 2, 27 and 10.

## Two things that one round did not cure

**Where the lease is.** A lease followed a region only if that sent most of its traffic, and otherwise stayed. After a
load from eu-central, pgledger's leases would have stayed there, and the network alone then needs over 150 ms from
us-west. A lease that no region dominates now goes where the slowest region's commit is quickest
(`cluster/placement/central.go`). In the same experiment the medians were back at 72 to 107 ms within the 20 s of the next run.

**The wait for the timestamp.** With ten clients in each region, eu-central's median rose to 121 ms, though nothing
conflicted. A record went above every other record of its range, and those from us-east are stamped with that gateway's
`Latest`, which is 32 ms ahead. So eu-central's timestamp was 45 + 32 ms after its start, and it learned that this was
past another 45 ms later.

| Option | Median from eu-central, ms |
| --- | --- |
| Above the whole range's mark | 121 |
| Hold local prepares until their timestamps are the present | Not built: us-east would pay the 30 ms instead. |
| **Above the range's reads, and the writes of the record's own keys** | 107 |

Strong reads from the leaseholder's own region still raise the mark for the whole range. If they are frequent, the
distant regions' wait goes back towards 122 ms. To cure that, a range would have to remember reads by key.
[It now does](read-marks.md), for every small transaction.

## Wrong guesses

- We put a span's bounds into its digest, so that a stretch which a split has cut could not match. It cannot anyway,
  unless it is empty, and then it should.
- We took a function's call for a writer when remembering contention. One that only read a hot row lost on every call,
  and took two trips where it had taken one (`TestAReaderOfAHotRowStopsSpeculating`).
- We first only interrupted a run at its time limit. But interrupted code may cut its work short and count on the
  statement to fail, as it does when cancelled. The commit now checks the limit too.
- pgledger did not load at all, for want of `int2send`.
