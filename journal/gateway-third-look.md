# A third look at the cost of a client's connection

Status: five trims are in use. **The aim was to halve this cost, and it was missed.** The trims take about 3% off a connection's profile, which is 1% of a node,
and whole nodes show no difference beyond their noise. This follows [the first two looks](cold-gateway.md).

**Problem, and how we knew.** On [50 machines](fifty-machines.md#the-eighth-cluster) at 75,000 transfers a second, the connections' goroutines took 32% of the nodes' CPU.
That is about 320 µs for a transfer and its read. These are shares of it, from the profiles of 8a55074f on all 50 nodes.

| What | % |
| --- | --- |
| The kernel: two writes 9, four reads 3, and `setsockopt` 0.7 | 13 |
| The commit: finding its ranges, encoding, sending, waiting and announcing, with the fetch after its wait | 23 |
| The read's call to its range, with the fetch after its wait | 7 |
| The read's wait for witnesses, with the fetch after that | 4.5 |
| Fetching memory when a batch arrives | 4 |
| TLS and the protocol, outside the kernel | 6 |
| The rest: the session's rules, the executor and the transaction's buffer | 42 |

Apart from system calls and fetches, no function has over 1%. Two suspicions were wrong.

- **That the fixes since 94960018 had made the path dearer.** Functions that are new since then take 1.2% of it by themselves. Lines that were added to older functions are not in that figure.
  The far witness costs more: every read now sleeps long enough to wake with cold memory.
- **That connections make the garbage.** On five nodes they made about 20 of some 160 allocations, and under a tenth of the bytes. Copies of arrived messages are a third of both.

## How it was measured

Two regions of a five-node cluster sent the load, with TLS, an ordinary role and 2,000 ranges. Each of their two nodes had a core and a build of its own, and then the builds changed places.
`perf` sampled both at 4 kHz. **The machine had a load average of 90 to 260,** and other programs shared those cores. Runs at 400 transfers a second on each node or more often fell behind. Every run passed the ledger's check.

## What each change gains

These are a part's samples, in percent of those on the connections' goroutines that no change touched. Each cell has five runs. The first three had the lent lists below too, which spared a fetch.
In two of those three the cluster fell behind, and the older build was 8a55074f.

| Change | Before | After |
| --- | --- | --- |
| No `setsockopt` after eight slow batches in a row. Where witnesses are over 40 ms away no batch is quick, so it saved no packet (eef2e1bc) | 1.05; 1.20; 1.14; 0.92; 1.01 | 0.19; 0.19; 0.21; 0.16; 0.18 |
| A statement clears only the part of a list that it has used (6dce38f0) | 1.16; 1.01; 1.01; 1.07; 0.89 | 0.57; 0.63; 0.53; 0.70; 0.64 |
| A step finds its statement by the end of its name, does not look at its tree, and has cheap defers (90a6fcde) | 2.52; 2.47; 2.32; 2.18; 2.32 | 1.48; 1.89; 1.53; 1.41; 1.47 |
| What to fetch is found before a wait. Afterwards it was behind up to seven cold pointers (0f7a4c40) | 9.7; 7.4; 9.7; 9.1; 6.7 | 7.6; 6.3; 6.5; 7.4; 5.8 |
| A commit's ranges are fetched together (ff9a0abf) | 3.18; 3.29; 2.79; 2.83; 3.03 | 3.09; 2.98; 2.94; 3.11; 2.84 |

The first gains less where reads are quick, since it then makes the call as before. **The last gains nothing among 2,000 ranges.** We kept it for `BenchmarkFind`, where four cold look-ups among 60,000 took
5.4, 5.7 and 5.4 µs in place of 11.3, 11.0 and 11.5. No real cluster of that size has measured it.

All five together, at 250 transfers a second on each node, gave 25,617 and 25,949 samples on the connections, against 25,849 and 25,755 without them.

## What failed

**Lending each batch its lists of requests and steps from a pool** (c8de6192, since reverted). We expected the last list that was returned to be cached still. It was as cold as a connection's own,
and could not be asked for ahead. Decoding and dividing took 3.8, 2.8 and 3.3 in the units above, against 1.7, 1.5 and 1.6.

**A profile-guided build,** this time from 735 s of samples on 50 machines. It is not in use, and it again gained nothing. At 400 transfers a second its node had 78,134 and 78,312 samples in all,
against 75,519 and 79,301. Its connections had 25,157 and 25,289, against 23,940 and 25,402.

**Other hints and calls.** One build changed between these variants every 100 ms ([the patch](results/gateway-variants.patch) is for 8a55074f). The figures are the connections' samples in a slot.
The cluster fell behind in the first two runs.

| Variant | Three runs |
| --- | --- |
| Unchanged | 133.7; 133.5; 179.8 |
| The same again, as a control | 136.9; 134.3; 175.2 |
| All that a batch's plans point to is fetched | 136.6; 135.8; 176.6 |
| The node's shared objects are fetched at each wake-up | 140.3; 137.5; 178.6 |
| Both | 136.9; 141.6; 180.7 |
| Requests and steps are not fetched after a wait | 136.9; 138.3; 177.7 |
| Sockets are read and written without telling Go's scheduler | 137.1; 137.9; 178.3 |

## The collector's tail

Nothing here changes it. With collections forced often, scanning stacks was under a fifth of the marking, and growing them again cost 8% as much as the marking. A connection keeps about 100 objects and 35 KB.

On a full core, a mark of 160 to 330 ms of CPU lasted 0.6 to 1.3 s. An empty query then mostly took 100 to 250 ms, against a median of 10, and 15 to 170 ms just after the mark. That is five collections in one
overloaded run. So the slow second comes from a core that has no room for the mark's quarter, and only a cheaper transfer or a lower load would make that room.

## What stands in the way

The cost is spread over hundreds of functions, each of which runs once or twice in a batch. Hints no longer help, and neither does inlining. What is left is fewer wake-ups, or a second copy of the rules.

- A read wakes for its witnesses, and only then asks its range. If it asked first and checked the clock afterwards, it would wake twice and not three times. By the table that is 4 to 5% of a connection's CPU.
  It changes the argument for a read's timestamp, so it needs the model of the witnesses first.
- A transfer that wakes only to send its last prepare spends 2% on that wait, and sends with cold memory.
- The read that finds nothing is about 1%. `TCP_INQ` would show a hang-up that came with the last bytes, but Go has no public way to wait for a socket without forgetting its earlier readiness.
