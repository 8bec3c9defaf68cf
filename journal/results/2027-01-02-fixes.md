# What the fixes of a1363c0's bugs cost

Each [bug's page](../bugs/README.md) has the cost of its own fix. This is the standard workload with most of
them in, at ec3bfed, against a1363c0. Four later builds are below: [79fbfde0](#again-at-79fbfde0),
[d67db033](#again-at-d67db033), [63ed1c0d](#again-at-63ed1c0d) and [a796f509](#again-at-a796f509), which has every fix.

Five nodes on one shared virtual machine of 32 cores, with four for each region. The two builds took turns, three times.
Every cell has all three runs, in order. The steps are short, and no peak was searched for.

```sh
size="--cores-per-region 4 --memory 4GiB --accounts 200000 --ranges 2000"
regionfast bench ledger $size --rate 2000,10000,13000,16000,19000 --duration 8s --warm-up 2s --drain 8s
regionfast bench ledger $size --function --rate 1000 --duration 10s
regionfast bench ledger $size --rate 7000 --duration 15s --lose-at 2s --lose us-east
```

| | a1363c0 | ec3bfed |
| --- | --- | --- |
| p99 at 2,000/s, ms | 159, 159, 159 | 158, 158, 159 |
| p99 at 10,000/s | 159, 159, 160 | 160, 159, 162 |
| p99 at 13,000/s | 166, 160, 160 | 164, 159, 165 |
| p99 at 16,000/s | 192, 160, 174 | 161, 161, 195 |
| p99 at 19,000/s, where over 200 is not held | 681, 182, 542 | 341, 444, 722 |
| CPU for a transfer at 16,000/s, ms | 0.91, 0.85, 0.90 | 0.89, 0.90, 0.91 |
| `--function` at 1,000/s: p99, ms | 311, 310, 311 | 312, 307, 311 |
| us-east killed at 7,000/s: every range written after, s | 2.4, 2.9, 2.9 | 2.4, 2.9, 2.8 |
| The longest wait in that, s; no transfer failed | 2.8, 2.3, 2.9 | 3.4, 2.9, 2.6 |

## Again, at 79fbfde0

The same commands and turns, on another such machine, after the fixes to lock queues, snapshots and memory.

| | a1363c0 | 79fbfde0 |
| --- | --- | --- |
| p99 at 2,000/s, ms | 158, 159, 158 | 158, 158, 158 |
| p99 at 10,000/s | 159, 160, 159 | 159, 159, 159 |
| p99 at 13,000/s | 159, 159, 159 | 160, 160, 161 |
| p99 at 16,000/s | 162, 161, 160 | 160, 161, 163 |
| p99 at 19,000/s, which no run held | 285, 436, 298 | 310, 412, 428 |
| CPU for a transfer at 16,000/s, ms | 0.88, 0.88, 0.89 | 0.85, 0.89, 0.92 |
| `--function` at 1,000/s: p99, ms | 311, 311, 311 | 309, 311, 313 |
| CPU for a transfer in that, ms | 3.32, 3.23, 3.37 | 3.38, 3.59, 3.57 |
| us-east killed at 7,000/s: every range written after, s | 2.8, 2.8, 2.9 | 2.9, 2.9, 2.9 |
| The longest wait in that, s; no transfer failed | 2.8, 2.4, 2.8 | 2.9, 2.9, 2.8 |

The waits are much the same. A transfer through a function may take some 6% more CPU.

## Again, at d67db033

The same commands and turns, on a third such machine, after the fixes to shared locks, broken links and recovery.

| | a1363c0 | d67db033 |
| --- | --- | --- |
| p99 at 2,000/s, ms | 159, 159, 158 | 158, 158, 158 |
| p99 at 10,000/s | 160, 159, 159 | 159, 159, 159 |
| p99 at 13,000/s | 161, 160, 159 | 159, 159, 161 |
| p99 at 16,000/s | 161, 160, 160 | 159, 160, 164 |
| p99 at 19,000/s, where over 200 is not held | 427, 181, 211 | 354, 424, 633 |
| Transfers a second achieved in that | 19,005, 19,039, 18,972 | 18,850, 19,021, 18,096 |
| CPU for a transfer at 16,000/s, ms | 0.86, 0.84, 0.85 | 0.84, 0.86, 0.89 |
| `--function` at 1,000/s: p99, ms | 310, 312, 308 | 312, 310, 311 |
| CPU for a transfer in that, ms | 3.44, 3.39, 3.36 | 3.48, 3.45, 3.64 |
| us-east killed at 7,000/s: every range written after, s | 2.3, 2.7, 2.3 | 2.8, 2.2, 2.9 |
| The longest wait in that, s; no transfer failed | 3.4, 2.8, 2.8 | 2.8, 2.8, 2.8 |

Every run finished and passed its check of the ledger. Up to 16,000/s the waits are much the same, and so is the longest
wait when a region is lost. A transfer through a function again took more CPU, some 3% by the medians.

At 19,000/s the backlog grew in two runs of d67db033 and in none of a1363c0. In the last run of d67db033 the virtual cores
waited longer for their host: 79 s in all, against 4 to 35 s in the other five.

## Again, at 63ed1c0d

The same commands and turns, on a fourth such machine. This has every fix up to 3e3d45ff but [that one](../bugs/new-two-survivors-relieve-each-other.md),
which only keeps a lease from being given away twice in a minute while its home is down.

| | a1363c0 | 63ed1c0d |
| --- | --- | --- |
| p99 at 2,000/s, ms | 159, 158, 158 | 158, 158, 158 |
| p99 at 10,000/s | 169, 159, 159 | 159, 159, 159 |
| p99 at 13,000/s | 179, 159, 160 | 159, 159, 160 |
| p99 at 16,000/s | 181, 160, 160 | 161, 160, 165 |
| p99 at 19,000/s, which no run held | 2,466, 392, 457 | 269, 274, 649 |
| Transfers a second achieved in that | 17,753, 18,976, 18,807 | 18,833, 18,916, 18,348 |
| CPU for a transfer at 16,000/s, ms | 0.88, 0.85, 0.84 | 0.87, 0.89, 0.92 |
| `--function` at 1,000/s: p99, ms | 311, 313, 313 | 312, 309, 313 |
| CPU for a transfer in that, ms | 3.56, 3.59, 3.50 | 3.42, 3.50, 3.70 |
| us-east killed at 7,000/s: every range written after, s | 2.8, 2.8, 2.9 | 2.9, 2.9, 2.5 |
| The longest wait in that, s; no transfer failed | 2.8, 2.3, 3.4 | 2.4, 2.9, 3.2 |
| The virtual cores' wait for their host, s | 210, 30, 22 | 12, 12, 121 |

## Again, at a796f509

The same commands and turns, on a fifth such machine, whose host was busy. This has every fix.

| | a1363c0 | a796f509 |
| --- | --- | --- |
| p99 at 2,000/s, ms | 159, 159, 159 | 159, 159, 158 |
| p99 at 10,000/s | 172, 159, 161 | 160, 188, 163 |
| p99 at 13,000/s | 178, 160, 167 | 160, 211, 162 |
| p99 at 16,000/s | 283, 160, 167 | 271, 181, 161 |
| p99 at 19,000/s, which no run held | 3,281, 281, 267 | 654, 3,310, 618 |
| Transfers a second achieved in that | 15,704, 18,957, 19,025 | 18,328, 16,525, 18,563 |
| CPU for a transfer at 16,000/s, ms | 0.91, 0.85, 0.88 | 0.92, 0.91, 0.88 |
| `--function` at 1,000/s: p99, ms | 311, 311, 312 | 311, 312, 312 |
| CPU for a transfer in that, ms | 3.48, 3.33, 3.58 | 3.68, 3.85, 3.80 |
| us-east killed at 7,000/s: every range written after, s | 2.8, 2.3, 2.8 | 2.8, 2.9, 2.9 |
| The longest wait in that, s; no transfer failed | 2.8, 3.4, 2.6 | 2.9, 2.8, 2.8 |
| The virtual cores' wait for their host, s | 205, 42, 191 | 104, 303, 92 |

Each build held 16,000/s in two runs of three. At 19,000/s the backlog grew in all three runs of a796f509, and in one of a1363c0.
By the medians, a transfer takes 3% more CPU, and one through a function 9% more.

## In all

**The peak is probably a little lower.** Over this whole page a1363c0 held 19,000/s in two runs of fifteen, and the later builds in
none of fifteen. The runs vary too much to say how large the loss is.

**This workload uses no sequence.** A ledger whose entries have a `serial` or identity column [is slower than
before](../bugs/k6-sequence-goes-backwards.md), unless it sets `CACHE`. Its ids also commit in order for each
row, so [some transactions take turns](../bugs/new-serial-costs-two-trips.md) on a hot row, three or four a
second: those that add to it before they draw and are sent one statement at a time, and those that first take it
`FOR SHARE`. A ledger that floods its hot rows
[gets refusals where it used to wait](../bugs/new-crowded-rows.md).
