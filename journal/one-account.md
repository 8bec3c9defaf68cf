# What one account's payments cost its leaseholder

**Status:** in use. The code is `kv/replica/timelist`. It follows [hot rows](hot-rows.md) and [hot reads](hot-reads.md).

**Problem, and how we knew.** One account took 7,000 to 10,000 additions a second, and it should take 16,000 at least. [The sixth cluster](fifty-machines.md#the-sixth-cluster)
had blamed the merchant's shard, at an estimated 75 µs for each payment.

**Wrong guess: that the shard is the limit in a steady run.** [The eighth cluster](fifty-machines.md#the-eighth-cluster) has a profile of every node, for 10 s at 7,500 payments a second.
The node with the most outcomes, which we take for the merchant's, spent 6.8 s in its shards. Its nine neighbours spent 4.2 to 6.3 s, with a median of 4.5. So a payment cost
about 30 µs, and the merchant a quarter of a core. In the model a node has one core, and a fifteenth of all clients and followers too. By calculation those take as much as the merchant does, and the two fill that core
at about 10,000 a second.

**What did grow with the rate was the write barrier.** A range's attempts, records and outcomes, and a key's claims, were sorted slices. Attempts from five regions arrive up to 50 ms out of order, and
are decided in any order. So each payment moved thousands of items. That takes a microsecond or two, but while Go's collector marks, it is shown every pointer that moves.
`BenchmarkMerchant` had hidden this, since its attempts came in order from one gateway. It now has 50, and with `-marking` one collection follows another.

| Option | |
| --- | --- |
| A gateway sends its additions to one row as one record | It was not built. Each transfer has its own outcome, timestamp and entry, so a joint record would save little but its envelope: decoding and encoding are under a tenth of the cost. And at 16,000 a second, one of 50 gateways has a payment only every 3 ms. |
| Hash tables | A checkpoint would have to sort half a million outcomes, and the claims need their order anyway. |
| A library's B-tree | It adds a cache miss to each use of the short lists that all other ranges have. |
| **A slice up to 256 items, and pages of 32 beyond that** | A claim's timestamp is in its list, so a search follows no pointer. |

These are µs of CPU for a payment, with its entry and its share of the reads. The builds ran side by side, on a machine with six to eight times more work than cores.

| Payments a second | Go's collector | Leaseholder, before | After | A follower, before | After |
| --- | --- | --- | --- | --- | --- |
| 10,000 | marks | 100; 88; 93 | 73; 61; 78 | 19; 18; 19 | 10; 8; 11 |
| 40,000 | marks | 172; 154; 164 | 77; 75; 67 | 45; 41; 43 | 9; 9; 8 |
| 10,000 | is off | 29; 43; 40 | 28; 40; 41 | 4.2; 6.5; 5.9 | 3.9; 5.9; 6.1 |
| 40,000 | is off | 35; 46; 49 | 36; 46; 48 | 5.0; 6.4; 6.4 | 4.4; 5.7; 5.8 |

So a payment's cost no longer grows with the rate during a collection, and **between collections nothing is gained.** With outcomes 1.5 s late, at 20,000 a second, one run gave 52 µs before and 43 after.
The builds also differ in three look-ups that an applied entry no longer repeats. Those took `serveWaiting` from 9% of the profile to 5%, which the totals do not show. No cluster has been timed with this.

## What failed

- **Pages whose items were numbered from zero** were up to a tenth slower than the slices, since a change at the front renumbered every page. They now renumber the shorter side.
- **Fetching a batch's attempts, claims and keys ahead** only moved the waits: 34 and 41 µs, against 36 and 41. Doing so for a scan's walk of the lock table made that walk slower. [The patch](results/hot-range-prefetch.patch) has both.
  A quiet machine, whose memory is less contended, might judge them otherwise.

## What stands in the way

A shard can take about 30,000 payments a second between collections, and about half of that during one. No function has over 7% of it. The entry of each payment takes over a quarter: a key state, a place in the
tree that scans need, and a visit from each scan of the last entries. Those visits still grow with the square of the rate.
