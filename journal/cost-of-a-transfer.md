# A transfer's CPU, after table groups

Status: a record of measurements. It follows [the first rounds](speed.md), [table groups](table-groups.md) and
[fewer packets](fewer-packets.md). [The results](results/2027-01-01-cost.md) have every run.

**Problem.** The aim was 60% of eb4638d's CPU for a transfer, and 1.6 times its peak. Table groups had reached about 72%
and 1.4 times, in short steps.

## Where it went

Shares of the nodes' CPU in young clusters with 60,000 ranges, before the changes below.

| | 5 nodes on 16 cores, 7,000/s | 25 machines, 14,000 to 18,000/s |
| --- | --- | --- |
| CPU for a transfer and its read, ms | 1.24 | 2.27 to 1.81 |
| The shards | 48% | 43% |
| ... searching Pebble's memtable, to insert | 8.5% | 5.5% |
| SQL connections, the gateway's side of the commit included | 23% | 21% |
| Links between nodes | 8% | 13% |
| Go's scheduler | 8% | 9% |
| Syncing the log | 5% | 6% |
| Flushes and compactions | 4% | 1.5% |
| Allocating, which is spread over the rows above | 7.5% | 4.6% |

**Most of the cost is waiting for memory.** On 25 machines a node used 1.27 cores at 14,000 transfers/s and 1.37 at
22,000. Yet two thirds of its profile is work for single transfers. So the same code runs much faster when there is more
of it between two sleeps, presumably because a virtual CPU that sleeps loses its caches. A saturated node takes 0.9 ms.
Figures for CPU can therefore be compared only at the same rate, or each at its peak.

## Step 1: garbage

A node allocated 10 KB for each transfer, and a collection follows each gigabyte. A sixth of that was a plain fault. The
Raft log kept one spare buffer where it needs two, so it kept growing a new one from nothing (7a04cfe). Commands and
states outgrew their buffers as they were encoded (f0ddc16), and each timer was boxed twice (d5ca7ca).

## Step 2: the memtable

The largest single cost was the search in Pebble's skip list, at 3.4 µs a row. A search visits some thirty nodes. A
follower committed about fifty rows in a turn, and between two turns even the top of the list left the cache.
`BenchmarkMemtable` empties the caches between batches, and shows the same cost. Earlier benchmarks had not, which is
why [tuning Pebble](storage-tuning.md) found nothing here.

| Rows in a batch | 50 | 500 | **1,000** | 4,000 | 1,000, sorted | 10,000, sorted |
| --- | --- | --- | --- | --- | --- | --- |
| µs a row | 3.6 to 4.1 | 1.9 | 1.7 | 1.5 | 1.6 to 1.9 | 1.0 |

Four of five replicas are followers, which are seldom read. So their rows now wait for a batch of 64 KiB (fa52f42,
`kv/replica/rows.go`). A checkpoint, a read at a follower and an election each commit the batch first. The simulator
catches the last two if they are taken out. A batch of 10,000 would hold its shard for 10 ms, and gain under 1% more.

**Wrong guess: that the gain is from sorting.** We had rejected this idea once, as "apply at a checkpoint, in order of
key", for the log that it would leave to apply in a failover. But the order hardly matters at this size. What matters is
that the top of the list is still cached for the next row, and for that only the write need wait, and not the apply.

By calculation this saves 4% of a node's CPU. That is less than the noise between two runs, and we have no profile of a
whole node that confirms it.

A workload that peeks at followers all the time, as [speculation](speculation.md) does, gains nothing and loses nothing.

## What gained nothing

| Tried | Measured | |
| --- | --- | --- |
| A profile-guided build | 1.25 ms against 1.23, side by side, one run | It also recompiles every package, in 6 minutes of CPU. |
| Comparing two keys without reading their last bytes first | 3.99 µs a row against 4.02, three runs | The wait for memory only moves. |

Neither was committed. The first is `go build -pgo=PROFILE`, with the profiles of `bench ledger --profile`.

**Considered, and not built.**

- **A cache of rows in front of Pebble.** It would spare three of a transfer's seven look-ups. But those bring in the
  blocks that the other four need, and the whole of reading was 7%.
- **Cheaper SQL.** A connection's 23% is 8 for system calls, 7 for the gateway's calls to ranges, and under 1.6 for each
  of binding, planning and evaluating. With thousands of sessions, most of that too is the first touch of cold memory.
- **Longer waits to fill frames and syncs.** They would save the most on a half-idle machine, where CPU is not short,
  and a local transfer is already 12 to 17 ms over its trip on 25 machines.

**Wrong guess: that the proxy and the 2 ms between frames cost p99.** One run on 25 machines had 216 ms at 19,000/s,
against 181 before them. The longest commits have since gone without a proxy (0cb9cc3), and the next run had 160 ms at
18,000/s. The machines were not the same ones, so we cannot tell the change from the noise.

## The outcome: both aims are missed

On a quiet machine of 32 cores, in clusters over five minutes old, the peak is 13,800/s against eb4638d's 9,100. That is
1.52 times, at 68% of the CPU: 1.47 ms against 2.15. Only one of three long steps near that rate was held.

- Both builds fail at about the same point, when the nodes use 20 of the 32 virtual CPUs. So on this machine the peak is
  the inverse of the cost, and the next 5% of one is the next 5% of the other.
- The steps that failed had medians of 83 and 84 ms and no growing backlog. Stalls end the peak, and not the mean load.
  On separate machines, traces showed such stalls during Go's collections. Each marks 1.4 million objects, which takes
  0.3 to 0.55 s of a core, about every 12 s. We have no trace from this machine.
- A younger cluster is cheaper. With `--fee`, which does more work, one held 15,000/s at 1.35 ms in its first minutes.
  The profiles above are of young clusters too, and so understate compactions and reads.

**What we would try next.** About half of those objects are the directory's entries and the replicas' own state, at
some six each. Fewer and flatter ones would shorten every collection. Followers also decode a whole prepare, tests and
all, only to keep its keys and rows, which is about a seventh of what a node allocates.

## A hot range

With `--fee` at 8,500/s, the fee account's node used 0.36 cores more than the others. That is 42 µs for each prepare and
its outcome. One shard serves a range, so by calculation a row can take about 20,000 transfers a second. The merchant
needs 5,000 at the target, which is a fifth of a core. On a quiet machine `--fee` held 15,000/s for a minute, with a p99
of 166 ms. That is three times the merchant's need, and no less than the standard workload holds there.

## An idle node in a large cluster

`go test ./internal/sim -run TestIdleCostOfANode -idle N -v`, for the protocol alone, without sockets or SQL:

| Nodes | 25 | 200 | 400 | 1,000, by calculation |
| --- | --- | --- | --- | --- |
| ms of CPU a second | 1.1 | 3.9 | 7.3 | 17 |
| Messages a second | 102 | 61 | 41 | |

The CPU grows in proportion, mostly from copying the table of peers forty times a second. But a real idle node takes 55
to 65 ms a second among 25, so among 1,000 this adds about a quarter. We left it. A thousand real processes have not
been run, and their connections are not in this figure.
