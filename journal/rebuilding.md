# Rebuilding a node from snapshots

**Status:** in use since 8c06e0a1. The code is `disk/mvcc/fresh.go` and `kv/replica/transfer/flows.go`. Large ranges now go
[straight from files to files](#from-files-to-files), [in the blocks in which they are stored](#stored-blocks).

**Problem.** An emptied node should be rebuilt at 100 MB/s, with p99 within 20%. At 85308f66 narrow rows came at 25 MB/s. They
went through the store like any others, and so were written again by each merge.

**The floor.** Somebody must read each row once, and somebody must write it into a table once.

| Option | Verdict |
| --- | --- |
| Send the sender's own files | A range's rows are spread over all its runs, among those of other ranges. Not built. |
| The sender writes tables, and the receiver ingests them | It moves the dearest step to the leaseholders. A table is durable at once, so it needs new rules for what a crash may leave. Not built. |
| Send rows as before, and have the receiver's flush write them as tables of the bottom | Chosen. It costs one pass through the arena more, and no rule or format changes. |

| `BenchmarkRebuild`, for a row that takes 52 bytes | Sender, ns | Receiver, ns | Bytes written |
| --- | --- | --- | --- |
| Before | 666; 680; 700 | 1,108; 1,114; 1,260 | 142 |
| Chunks are gathered in memory that is reused (02ac2e19) | 488; 525; 526 | 1,125; 1,199; 1,312 | 142 |
| And long stretches go to the bottom (8c06e0a1) | 487; 526; 535 | 631; 632; 688 | 52 |

Those ran in turns on a busy shared machine. A stretch needs 4 MiB in one arena, or a terabyte would be a million files. So a
flow now carries one large snapshot at a time (4a1848fb), which was not measured by itself. Small ranges gain nothing at the
receiver.

## Whole runs

`regionfast bench return --wipe --headroom 0 --ballast-gb 0 --accounts 20000000 --ranges 40 --rate 1000 --cores-per-region 3` sends
830 MB. On the shared machine it mostly measured the other programs. Before, it took 14 s, with p99 up by 95%. Afterwards it took
27 s with p99 up by 39%, and over 30 s in a run that we traced. Its ranges split to about a megabyte, so none was large. In that
trace, the receiver's three workers waited for the lock of an import for 3 s in 6.

## On separate machines

Five [machines of four cores](full-size.md#the-fifth-cluster) had 40 million accounts and 2,000 transfers/s. One node was emptied.
**Both targets were missed,** in one run. It received 29 MB/s for 52 s, on 2.2 cores, and p99 was 289 ms. That compares with 166 ms
before, and 216 while the node was away.

Then it found itself "short of CPU", since its work queued while it used 1.75 cores, fewer than before. From then on it
received about 5 MB/s, and it was not whole when the run ended, after 90 s. We have not found which of those caused the other.

## From files to files

The aim became 150 MB/s of stored data on four cores. Rows travelled 2.3 times as large as they are stored. The receiver put each through an arena, on a
shard and under two locks that all shards share. The senders read on their shards, and through the block cache, from which that pushed the rows of payments.

| `BenchmarkRebuild`, on a busy machine | Sender, ns | Receiver, ns | Bytes sent |
| --- | --- | --- | --- |
| Chunks hold differences, and are compressed (dee4c463) | 555 | 824 | 42 |
| A large snapshot into empty keys is written as tables (9ef32e76), and is read as a merge reads (35e4229e) | 288; 335; 475; 478 | 357; 414; 415; 493 | 42 |

The first of those two changes only the receiver, and the second only the sender. The tables show all at once, after a flush of what was in the arenas. So a crash still leaves a
prefix of the writes, which answers the objection in the first table.

`regionfast bench return --secure --wipe --outage 12s --calm 4s --uniform --narrow-ballast --ballast-gb 0.8 --ranges 20 --rate 150 --accounts 100000 --headroom 0`
has 27 million rows of about 20 bytes. **All five nodes** and the load shared five cores. Each ran once, and the machine was far busier in the first run.

| | Healthy after | Most sent in a second | p99 before; during |
| --- | --- | --- | --- |
| Written as tables | 30 s | about 40 MB | 375; 968 ms |
| And read as a merge reads (c388d4ee) | 13 s | 84 MB, which is about 105 MB stored, on 1.5 cores of the receiver | 187; 305 ms |

**Neither target has been shown.** The second run averaged 42 MB/s of 544 MB, since the node took four seconds to join, and one sender finished late. Runs with three times the data
and four cores in each region, on a quiet machine, all met our limit of four minutes, and left no figures. Loading and checking a third as many rows takes three minutes on five cores.

What is left is the cost for each row, about half of which is compression at both ends. To send the files' blocks as they are would remove that, for ranges that lie wholly in the bottom.

## Stored blocks

The code is `disk/mvcc/storedblocks.go`.

**The floor.** A stored byte must be read, encrypted, sent, decrypted and written. By estimate that is 1.5 ns on each side, so a core at each end would carry 650 MB/s. A table's filter needs
each key too, and so each block decompressed, at about 100 ns for a row. With rows of 30 bytes that makes 200 MB/s for each of the receiver's cores. Packing rows anew cost
another 200 ns there, and 300 at the sender, whose cores serve the payments.

A large store has nearly all its rows in the bottom. But with random keys, runs of a hundredth of its size have a row in nearly every block.

| Option | Verdict |
| --- | --- |
| Send whole files | A file has parts of other ranges, and parts that a merge has cut off. The receiver would need the sender's runs as well, under new numbers. Not built. |
| Send a block only if no later row falls into it | It gains nothing in a ledger that is in use. Not built. |
| Send all the bottom's blocks, and have the receiver store the later rows as a run | It is the cheapest. But a run for each range must be merged anyway, and until both parts are in, the store has rows without their removals. Not built. |
| **Send all the bottom's blocks with the later rows beside them, and let the receiver pack anew only the blocks that those touch** | Chosen. The sender never decompresses the bottom, and the receiver's files are as before. |

A chunk says between which keys its blocks count, so a block may reach beyond the chunk or the range, and is then sent twice. That spares all rules for the edges. A receiver
that is not empty reads such a chunk as rows.

| `BenchmarkRebuild`, for a row of 52 bytes, on a busy machine | Sender, ns | Receiver, ns | Bytes sent |
| --- | --- | --- | --- |
| Packed rows, from the table above | 288 to 478 | 357 to 493 | 42 |
| Blocks, with no later rows | 64 | 199 | 50 |
| Blocks, with a later row in each | 79 | 354 | 51 |

Blocks are a fifth larger than packed rows. So a flow sends them only once it is at 4 MB/s, and below that packs rows as before. Tombstones over a range, tables that Pebble has
written, and blocks of over 32 KiB also end the sending of blocks.

**One flow stopped at about 120 MB/s,** with either form, because one task of the receiver writes a snapshot and a flow carried one at a time. In a small cluster one node may lead
most of the data. A flow now carries another for each 32 MB/s that it has reached, up to four.

**Wrong guesses.** We first blamed the relay between the regions for that limit, and gave it four cores. And the first test of the bounds passed with the bounds taken out: it needs tables
that have been cut beside a cleared span, whose files still have the cleared rows.

### Whole runs with blocks

Five nodes with TLS had 2.6 GB of narrow rows in 273 ranges, with no homes, and took 300 payments a second. The emptied node had four cores, and the others two each. The machine was quiet, and the builds took turns.

| | b611df48 | With blocks, and four at once |
| --- | --- | --- |
| From the node's start until all ranges were healthy, s | 23, 18, 18 | 20, 19, 24 |
| Stored over that time, MB/s | 115, 147, 147 | 132, 139, 111 |
| The same over the seconds in which at least 50 MB arrived | 146, 203, 204 | 203, 221, 242 |
| The receiver's CPU, s | 37, 32, 37 | 31, 30, 30 |
| The senders' CPU, with the payments, s | 70, 49, 55 | 54, 42, 47 |
| p99 in each four of those seconds, ms | 163 to 357 | 177 to 362 |
| p99 in the four seconds after the node joined, ms | 432, 824, 690 | 672, 609, 642 |

**So the old build was far faster than we had thought,** and 42 MB/s had been the busy machine's figure. Blocks save about a sixth of the CPU. A whole run is no shorter, since the node now
[waits three seconds for its clients](return-tail.md), and the last run spent five more on its last few ranges. We did not find out why.

**The aim of 250 ms is missed.** In its first second at full speed the node takes in 400 to 500 MB, which fills its cores. All five nodes also shared one disk. The worst wait comes before any row is sent, while all ranges replace
their member. Our client had only 120 connections, which lengthens those waits. The simulator, with one range, shows at most 264 ms there. The cause has not been found.

One run of `regionfast bench return --wipe`, with homes, 0.2 GB and pools that may grow, was healthy after 10 s. Its p99 was 291 ms against 192, the longest wait was 414 ms, and every answer was checked.
