# What a call costs at the gateway

**Problem, and how we knew.** In an aged cluster the gateway (transactions, routing and replies) took about 180 µs of a
transfer's 1,400. Its floor is under 1 µs: four searches of a flat directory, and some hundreds of bytes to encode.
A profile of `bench ledger --cost` at 2,000/s showed where the rest went, for one transfer and its read:

| What | µs | Why |
| --- | --- | --- |
| Waiting for a signal | 14 | A channel and a timer for each transaction, and a `select` on the node's one context |
| The directory | 12 | A lock, and a cache miss for most keys that the B-tree compared |
| Finding the request of a reply | 11 | A map, and two locks for each of some twenty replies |
| Allocating | about 35 | Some 90 objects: calls, sub-requests, answers, tallies, closures, entries and tree nodes |

## What was built

| Commit | Step | Allocations for a transfer, three runs |
| --- | --- | --- |
| 2b10bef4 | Before | 131, 144, 152 |
| 7ae367d1 | Calls are pooled and parked, and an id names its slot | 107, 114, 108 |
| ac5182df | A flat copy of the directory | not measured: a look-up allocates nothing |
| 4f194404 | The buffer is a sorted list in pooled memory, and a plain read makes no maps | 96, 110, 105 |

Those are of all five nodes, from `go test ./internal/lab/bench -run AllocatesLittle -v`. By itself, a look-up among
60,000 ranges went from 1,114, 993 and 1,243 ns to 295, 226 and 196 (`BenchmarkFind`, on shared cores).

All three steps together, by `bench ledger --cost --accounts 200000 --ranges 2000 --duration 15s`, in the order of the
runs. **These are from a shared machine,** and "others" is what other processes took of the nodes' cores.

| Ledger | Build | Gateway, µs | Its share | Allocations | KB | All, µs | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Standard, 2,500/s | 2b10bef4 | 176 | 15.1% | 252 | 39 | 1,166 | 24% |
| | 4f194404 | 113 | 9.5% | 144 | 23 | 1,187 | 18% |
| | 2b10bef4 | 164 | 13.5% | 234 | 35 | 1,218 | 17% |
| | 4f194404 | 121 | 9.3% | 148 | 24 | 1,308 | 7% |
| | 2b10bef4 | 173 | 12.3% | 230 | 33 | 1,405 | 3% |
| | 4f194404 | 114 | 7.7% | 153 | 24 | 1,472 | 0% |
| `--function --uniform`, 500/s | 2b10bef4 | 357 | 8.2% | 497 | 65 | 4,361 | 74% |
| | 4f194404 | 285 | 6.0% | 387 | 50 | 4,767 | 66% |
| `--one-by-one --for-update --uniform`, 400/s | 2b10bef4 | 648 | 10.6% | 569 | 68 | 6,111 | 69% |
| | 4f194404 | 502 | 6.4% | 393 | 47 | 7,804 | 52% |

So the stage lost about 55 µs, where the plan had guessed 140. **These runs show no gain in the total,** which was higher
for the new build in every pair. It rose with every run as the machine grew quieter, whichever build ran. We take that
for smaller batches on freer cores, as in [the cost of a transfer](cost-of-a-transfer.md), but have not shown it.

**One path, and not two.** The plan was a state machine that would hand trouble over to the general router. But the
general router already is one, once its first wait has no timer. So a call is *parked* instead: replies are counted in
it, and one watcher looks at the slots every 50 ms. Trouble rouses the same object into the same loop, so no copy of
"may have been delivered" is made that could be wrong. There is no second path for the simulator to choose.

A call that is parked has its `Check` asked after 250 ms at the earliest, where it was 100. So a cancelled commit's
second of grace begins up to about 250 ms later than it did.

**The directory's copy is never invalidated.** A split retires one slot, and only that range falls back on the tree.
A new copy is begun after as many such look-ups as there are ranges.

## What failed, and wrong guesses

- **Each table had its own counter of ids at first.** That is enough to tell a late reply from a slot's next user. But
  a leaseholder also takes the higher id for the later copy of a `Lock` (`participant/latecopy.go`), and so turned
  fresh requests away as late. 200 random seeds passed. Two scenarios did not: one failed under 120 of 120 seeds and
  the other under 19, against none before. Now all tables share one counter, and `rpc.Request.ID` states the rule.
- **The directory's copy was made in one go.** That took 12 to 17 ms for 60,000 ranges, in whichever look-up came
  last, which might hold a table's lock. Now each look-up that misses copies 128 ranges.
- **Signals cannot be pooled.** One may hold an old notification, and which one a `sync.Pool` returns depends on the
  collector, so a simulation would not repeat. A client's ticket has the signal for all its transactions instead.
- **Reuse found two who kept what they were lent.** A scan for totals kept the reply that it was shown, and now copies
  it. A scenario asked an ended transaction for its savepoint, so that still answers as it did.
- An assertion that passed a key to its message allocated once for each key of each commit.

## Not built

**Outcomes as lists.** After these steps, sending a transfer's three outcomes takes 9.5 µs at 2,000/s, with their
encoding and the wake-ups of local shards. The transport already packs the remote ones into frames that are sent
anyway. A list would need a timer to flush it. At one sleep in 12 ms on each node, and 33 µs a sleep, we calculate
7 µs a transfer at that rate, and readers of those rows would wait up to 12 ms longer. It should pay once the gateway
runs in a loop that ticks anyway. The simulator would then have to take messages of several requests apart.

## What is left

One profile at 2,000/s, on a shared machine. What remains is mostly wake-ups and cold memory.

| What | µs | What would remove it |
| --- | --- | --- |
| Handing requests to the transport: for a local shard, a copy and a wake-up | 20 | Shards that take requests in the gateway's own loop |
| Waking the session twice, and its sleeps | 9 | Sessions that are served by that loop |
| Counting some twenty replies | 8 | Lists of acknowledgements, with their slots prefetched |
| Admission and the catalog's lease | 10 | One lock for a batch |
| The `Txn` itself, 1 KB that is still allocated | 6 | A way for SQL to say that it has dropped its handle |

A request for locks still allocates its maps, items and answers, about 10 objects each. A reply with rows allocates
their list.
