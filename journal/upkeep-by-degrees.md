# The share of flushes and merges rises by degrees, and the shards' profile on 50 machines

**Status:** in use. The code is `disk/mvcc/pace.go`. It follows [the rests](tail.md#flushes-and-merges-rest) of upkeep.

**Problem.** On a full node, upkeep had a tenth of the CPU up to 32 sorted runs or four arenas, and then half of it at once. We suspected that step of turning 94,000 commits a second into 67,000
on [50 machines](fifty-machines.md#the-seventh-cluster). **That has not been shown.** In the eighth cluster merges ran for 37% of the time in the overload, which starved merges would do without ever reaching the step.

`BenchmarkUpkeepOnAFullNode` writes for two minutes at a rate that needs three times the least share. These are three runs of each, on a very busy machine.

| The share of merges rises | Runs in the median second | The most runs | Cores in the busiest second |
| --- | --- | --- | --- |
| at once, above 32 runs | 31; 31; 34 | 47; 53; 56 | 0.29; 0.28; 0.31 |
| from 8 runs to 32 | 20; 22; 23 | 48; 39; 42 | 0.25; 0.25; 0.26 |
| **from 24 runs to 40** | 31; 29; 33 | 54; 57; 54 | 0.26; 0.34; 0.30 |

**The choice is not the best row.** A load pauses only above 24 runs, so a fast one keeps the store there. With the second row, its merges would then take over a third of a full node from payments, where they had a tenth.
So the share rises only once loads have been asked to pause. One more run adds a quarter of the least share, where it added four times that. A flush's share rises as the third arena fills, and a merge's pauses for the disk
fall away between 12 runs and 20. This benchmark shows no gain from that. To get the second row, loads would have to pause from about 12 runs, and we have not measured what that costs them.

## Where the shards' time goes

These are µs for a transfer and its read, from the profiles of all 50 nodes of the eighth cluster at 75,000 a second. It was under two minutes into its load. The shards took 335 of about 1,000, and flushes and merges 66.

| Work | µs |
| --- | --- |
| Look-ups of rows in the store | 35 |
| Building the leaseholders' filters | 26 |
| Scans of the last entries | 14 |
| The rest of serving requests | 64 |
| Applying | 44 |
| Fetching replicas' memory | 25 |
| Indexing rows in the arena | 23 |
| Decoding | 18 |
| The log's append; sending | 13; 13 |

| Change | By itself |
| --- | --- |
| A batch of rows keeps the memory that it has doubled to | A follower's batch is committed at 64 KiB. Doubling took it past the 128 KiB that it kept, so it grew from nothing again. `BenchmarkReplication` allocates 12.0 KB for a prepare, and took 13.7. That is 5 KB for a transfer, which allocated [about 17](fewer-objects.md#not-reached-and-next). |
| A look-up fetches its lines of all Bloom filters together | Asking them fell from 0.59 s to 0.31 s of a profile of `BenchmarkLedger` in `rowcache`; one run each. They had taken 6 µs on 50 machines. |
| A leader does not read the clock as it applies | It took 1.6 µs. Not timed after. |
| A peer's outboxes are found without a map | It took 2.7 µs. Not timed after. |

All four, with [the lists in pages](one-account.md), took `BenchmarkReplication` from 88 to 84 µs, in one run side by side. That is within this machine's noise.

## What failed

**Wrong guess: that the leaseholders' filters cost more than they spare.** In that profile they took 26 µs, and spared perhaps 4. But they were still being built. `BenchmarkLedger` follows one node's look-ups for six minutes.
These are its µs for a transfer, in one run side by side.

| Keys that a look-up earns; the price of the seeks | A node of the model | A node of the 50 |
| --- | --- | --- |
| **16; 64, as before** | 13.0 | 24.8 |
| 8; 320 | 12.4 | 25.7 |
| 4; 320 | 13.2 | 28.7 |
| No filters | 17.4 | 26.8 |

**A writer of Bloom filters that fetches ahead** took 22 to 26 ns for a key of a large table, against Pebble's 31 to 68, and gained nothing with small ones. That is under 4 µs of a transfer, for a second copy of a stored
format. [The patch](results/own-bloom-writer.patch) is kept.

**What stands in the way.** No work was found that need not exist and is worth over 1% of a transfer. The two largest trades left are [outcomes that travel alone](row-blocks-and-upkeep.md#not-built-and-next), which would delay
follower reads, and fewer checkpoints, which would slow a restart. We guess at 20 µs for each.
