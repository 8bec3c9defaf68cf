# Where a transfer's CPU goes

**Problem.** The first version waited about as long as the network allows at a light load, but at 5,000 transfers/s over 60,000 ranges it
took 4.0 ms of CPU for each, where 1.5 is required, and its p99 was 188 to 255 ms. All figures here are of
`regionfast bench ledger --ranges 60000 --memory 4GiB` with short steps, on 32 virtual CPUs that nodes, relay and generator share. They are noisy:
two runs of one build at 10,000/s gave a p99 of 287 and of 840 ms. [docs/benchmarks.md](../docs/benchmarks.md) has the final comparison.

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

Longer pauses buy a tenth at the peak for 4 to 15 ms on every transfer, and the wait is what the customer counts, so 1 ms stays. Fewer processors cost nothing, so a node now
fits GOMAXPROCS to its load. The pauses are constants (`crew.beat`, `replica.syncEvery`, `transport.frameGap`); there was no other code to keep for the losers.

## What is left

Five separate 4-core machines at 6,000/s, 1.86 ms for each transfer, before the last step:

| Share of CPU | |
| --- | --- |
| 15% | Pebble: the memtable 6, compactions 5, reads 4 |
| 12% | pgwire, SQL and the gateway's side of the commit |
| 11% | Raft on the leaders, mostly taking four acknowledgements one at a time |
| 11% | applying: decoding records, and the maps of records and outcomes |
| 10% | allocating and collecting, counted in the other rows too |
| 8% | system calls, likewise |
| 4% | adding to the log |

Nothing is over a fifth, so the required 15,000/s needs several of these at once, or fewer touches. The next things to try, in order of promise: keep an
account's rows in one range, which takes six participants to three; touch a turn's replicas in one pass first, so that their misses overlap; and count
acknowledgements outside Raft until they make a majority.

## Overload

Offered more than it could take, the first version collapsed: clients timed out after a second and sent everything again, and 12,000/s offered gave 2,700 to 7,700.
`admission` now limits the transactions under way by how long the node's queues are. **Refusing at once was a mistake:** clients came back within 100 ms, 130,000 to
320,000 times in ten seconds, and 13,000/s offered gave 7,400 to 9,400. A newcomer now waits up to 300 ms for room first. With that, one run at 18,000/s committed 10,600/s; another,
at 12,000/s, only 7,300, with many clients timing out and connecting again. So the collapse is softened, not gone.

## Near zero

With the merchant's account at zero and 4,000 transfers/s the p99 was 1,176 ms: a large debit could find the money there at its timestamp round after round, and each time see
smaller ones take the room. After two such rounds it now holds later debits back. See [hot rows](hot-rows.md).
