# Splitting ranges by their load, and by the regions that use them

Status: in use since 2bba05c. [The results](results/2027-01-01-cost.md#no-splits-and-no-homes) have the runs.

**Problem, and how we knew.** A ledger that calls neither `split_at` nor `set_home` starts with one range for each
table, and one leaseholder for five regions' clients. At eb4638d a range split in two every ten seconds, and only above
4,000 requests a second. That is about all that a node of four cores serves, so a range split only once its node was
full. It also split in the middle of its load, wherever that was. A range with the accounts of two regions then had its
lease in one of them, and the other's transfers crossed the WAN for good. After a minute the median was still 104 ms,
where a placed ledger has about 75.

## The choice

A leaseholder samples 512 of a busy range's requests, over at least two seconds (`cluster/placement/heat.go`). It finds
all the cuts from that one sample (`split.go`).

| Rule | Why |
| --- | --- |
| It splits from 500 requests a second, into as many as sixteen pieces, each with about half of that | Halving needs seven rounds to get from 50,000 to 500 a second, and this needs two. |
| A range with no home is cut where the region that uses its keys changes, from 5 requests a second | Each lease can then follow its own traffic. Indexes and idempotency keys are keys like any others. |
| A hot key is cut out on both sides | No split can divide it, but its neighbours can leave. |
| Each piece must have requests in both halves of the sample | If keys rise with the time, a split only moves the heat. |
| The cuts may add at most 60% to the requests, unless the range has eight times the limit | A cut through a scan, or between one transaction's rows, makes two requests of one. |
| A row's key stands for the keys that it is a prefix of | An account stays with its entries, so a transfer keeps its three participants. |

**Finding the regions' borders.** The sample is noisy: a fifth of the payees are in another region, and the merchant is
paid from all five. Cutting wherever two neighbouring keys differ would make hundreds of ranges. So each key is labelled
with a region by Viterbi's algorithm, where a change of label costs as much as 16 requests. A stretch that no region
dominates is labelled as shared, and is not cut. We built no rival to this.

## What it gives

On a quiet machine, a ledger with no splits and no homes was offered 9,660 transfers/s from the start, which is 70% of
the placed ledger's peak. Its p99 was 221 ms in the first 12 s, and 159 ms from then on. Its median was 75 ms, where the
placed ledger has 77 to 80 near its peak. That is one run on five nodes, and its own peak was not searched for.

Two clusters also ran side by side, with one core for each node, at 2,200 transfers/s. The host was busy, so the p99s
say little.

| Seconds after the load began | 1 to 16 | 17 to 32 | 33 to 48 | 49 to 64 |
| --- | --- | --- | --- | --- |
| Median in ms, with homes and 20,000 ranges | 113 | 100 | 103 | 86 |
| Median in ms, with no splits and no homes | 96 | 92 | 103 | 90 |
| CPU a transfer in ms, with | 1.16 | 1.14 | 1.17 | 1.31 |
| CPU a transfer in ms, without | 1.03 | 1.08 | 1.17 | 1.11 |

**Wrong guess: that the best outcome is a tie.** The ledger that asked for nothing is the cheaper one. It has only as
many ranges as its load needs, so their state stays in the processor's cache, and an outcome mostly rides with the next
prepare. It sent 13 to 15 messages for a transfer, where the other sent 20 to 26.

**Not handled.** If regions' keys are interleaved, as with random account numbers, there is no border to find. Each
lease then goes to the region that suits its mixed traffic best, and four fifths of the transfers are remote.
