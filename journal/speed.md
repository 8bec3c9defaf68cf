# Where a transfer's CPU goes

Status: a record of measurements. This entry dates from f9a36a2.

**Problem.** The first version waited about as long as the network allows at a light load, but at 5,000 transfers/s over 60,000 ranges it
took 4.0 ms of CPU for each, where 1.5 is required, and its p99 was 188 to 255 ms. All figures here are of
`regionfast bench ledger --ranges 60000 --memory 4GiB` with short steps, on 32 virtual CPUs that nodes, relay and generator share. They are noisy:
two runs of one build at 10,000/s gave a p99 of 287 and of 840 ms. [The first version's results](results/first-version.md) have the final comparison.

| Step | Commit | ms of CPU at 5,000/s | at 7,000/s | at 10,000/s | p99 at 7,000/s |
| --- | --- | --- | --- | --- | --- |
| The first version | bb67292 | 3.98, 4.05 | | | |
| Shards share workers; an outcome rides with the next prepare | 91e4dd4 | 3.44, 3.85, 3.87 | 3.25, 3.76 | collapses | 774 ms, 12 s |
| Checkpoints in slices; one announcement a transaction; huge pages | 4a59d71 | | 2.77, 2.83, 2.93 | 2.25, 2.33, 2.34 | 173, 174, 189 ms |
| Followers rest without a Raft node | | 3.00, 3.05 | | 2.18, 2.20 | |
| A busy shard runs once a millisecond | | 2.78, 2.90 | | 2.14, 2.23 | |

**Wrong guess 1: wake-ups and Raft's rounds.** The machine showed 500,000 context switches a second, and outcomes were half of all rounds of Raft.
Mending both gained a twentieth, and the p99 did not improve at all.

**The p99 was the checkpoint.** Every ten seconds each shard saved 7,500 states and measured 1,500 ranges in one turn, some 250 ms by the profile's
costs. Done 24 at a time between other work, the p99 at 7,000/s fell to what it is at a light load.

**Wrong guess 2: that the library's benchmarks would carry over.** They add up to 0.9 ms. But the profile has no peak: a look-up of one term in a list of one
took a microsecond. With 60,000 ranges each is touched about once a second, so every touch is of cold memory, and a transfer touches thirty replicas two or
three times each. In these virtual machines a random read of 1 GB took 416 ns, and 213 ns on huge pages, which a process gets only by asking.
Asking was the largest single gain: 3.39 ms without, 2.78 and 2.90 with. The other steps each remove touches: one announcement where there were four or five, and a
follower that appends without going through Raft's thirty cache lines.

## How long to let work gather

One run of each. A shard's beat, the pause between syncs and the pause between frames were set alike.

| Pause | GOMAXPROCS | At 5,000/s: median, p99, CPU | At 10,000/s: CPU |
| --- | --- | --- | --- |
| 1 ms | 32 | 81, 163, 2.90 and 79, 161, 2.78 | 2.23, 2.14 |
| 1 ms | 6 | 80, 162, 2.83 | 2.01 |
| 2 ms | 32 | 89, 168, 2.93 | 2.62 (overloaded) |
| 2 ms | 8 | 83, 164, 2.06 | 1.95 |
| 2 ms | 6 | 85, 166, 2.35 | 1.86 |
| 4 ms | 6 | 95, 173, 2.07 | 1.82 |

Longer pauses buy a tenth at the peak for 4 to 15 ms on every transfer, and the wait is what the customer counts, so 1 ms stayed. Fewer processors cost nothing, so a node now
fits GOMAXPROCS to its load.

## The second round

That left 2.2 ms, with nothing over a fifth of it, and we took "flat" to mean that little could be done. **Wrong guess 3.** Sorted by what was touched and not by
who touched it, a third was still waiting for memory that could be done without, or asked for early. One run of each, 20 s, on 22 cores:

| Step | Commit | Offered/s | Shards' CPU, of all nodes' | ms a transfer | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 21099ce | 7,000 | 181 s of 300 | 2.33, 2.28 | 203, 185 |
| A leader replicates by itself; attempts in sorted lists | e72436b | 7,000 | 131 s of 266 | 2.09 | 160 |
| The same | | 9,500 | 158 s of 297 | 1.69 | 171 |
| A batch is warmed; records borrow their keys | 80ed57b | 9,500 | 129 s of 279 | 1.61 | 161 |
| The same, with the cores full | | 13,000 | | 1.34 | 539 |

- **The leader.** Four acknowledgements went through the library one at a time, each over its maps of progress, and each Ready copied its messages twice. We weighed
  counting acknowledgements outside and showing the library only the one that makes a majority, which saves a quarter of that; and letting a leader rest as a follower does, which
  needs a sham election to wake it. Both leave two ways to do one thing. But catching up already fed followers by hand, and fought the library to do so. So the library now
  elects, and mends a follower's log, and the 190 lines that are now in `kv/replica/consensus/leader.go` are the only way in which a leader sends. The price is that we now own the rule for committing, which the simulator must guard.
- **Lists for maps.** A range has one or two records, or thousands that come and go in order. Go's map took four cache lines to find one, and the end of a list takes one.
- **Warming.** A turn's messages are read first, and their replicas' memory is asked for in four passes (`kv/replica/warm.go`). The passes cost 9 s of the 129 and saved 37, part of that
  by the fewer allocations of the same commit.

**The beat had stopped paying.** The median local transfer was 9.5 to 10.4 ms over its trip at 7,000/s, where 10 is allowed. Taking each pause away in turn:

| | As it was | No gap between frames | No pause between syncs | Help called sooner | Beat of 0.1 ms | Disks in memory |
| --- | --- | --- | --- | --- | --- | --- |
| ms over the trip, in us-east | 9.5 | 9.5 | 10.3 | 9.1 | **7.6** | 8.9 (against 10.3) |
| ms of CPU | 1.81 | 1.92 | 1.84 | 1.88 | 1.90 | 1.90 |

At 11,000/s a beat of 1 ms gave +12.2 and +13.3 ms for 1.42 and 1.49 ms of CPU, and none gave +9.8 and +8.7 for 1.47 and 1.46. Frames already arrive a millisecond's worth at a time,
so the beat only added its wait, four times over. It was removed in 9fcbda7, whose parent has it.

**Considered, and not built.** Keeping an account's rows in one range would halve the participants, but the benchmark and `split_at` give each table ranges of its own (it has [since been built](table-groups.md)). Having followers apply
only at a checkpoint, in order of key, would make their writes to the memtable sequential; we reckon that at 4% of all CPU, for ten seconds of log to apply in every failover.

## What is left

At 9,500/s (80ed57b):

| Share of CPU | |
| --- | --- |
| 23% | Pebble: the memtable 9, flushes and compactions 9, reads 5 |
| 17% | system calls and Go's scheduler, which shrink as the rate rises |
| 14% | pgwire, SQL and the gateway's side of the commit, their system calls included |
| 8% | applying entries, half of it decoding |
| 8% | locks and the rest of serving requests |
| 6% | reading messages |
| 4% | adding to the log |
| 3% | warming |

Overload has [its own page](overload.md).

## Near zero

With the merchant's account at zero and 4,000 transfers/s the p99 was 1,176 ms: a large debit could find the money there at its timestamp round after round, and each time see
smaller ones take the room. After two such rounds it now holds later debits back. See [hot rows](hot-rows.md).
