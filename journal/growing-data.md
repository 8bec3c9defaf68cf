# What grows with a node's data

Status: a record of measurements, up to 8 GB in one store. The figures for 30 TB are a calculation.

**Problem.** Nothing had run with more than 6 GB on a node, and that was mostly rows of 4,000 bytes, which have few
keys. A ledger of 30 TB puts a terabyte of narrow rows on each of 150 nodes. Any cost in proportion to the data would
then be over a hundred times what we had seen.

## Two costs did grow

**Collecting old versions** (9b65592). In twenty minutes at 2,000 transfers a second it rose to 18% of a node's CPU, and
was still rising. A pass skips the blocks that have no garbage. But in a [table group](table-groups.md) an account's
versions lie among its entries, so nearly every block has some, and a pass costs in proportion to the range. Each range
was passed over up to five times for the same garbage.

A range now earns its passes (`kv/replica/gc.go`). Each byte that is written earns four, and a pass runs once the credit
covers the range's size. So the cost for a write is the same at any size. The price is that up to about a quarter of a
range may be garbage. Unspent credit doubles in each retention period, so a range that has gone quiet is cleaned too.

**Bloom filters** (fa644fa). With narrow rows the filters are a fortieth of the data. A file has one filter, of up to
megabytes, which is read whole if it is not cached. So once the filters outgrew the block cache, a read loaded megabytes
in order to spare a block of 4 KiB. A store of over ten times its cache now ignores the bottom level's filters.

## What is left

`go test ./internal/disk/mvcc -run TestGrowth -growth-gb 9 -memory 1073741824 -v -timeout 0`, at 3afa2f9 with steps of
three times. One run on a busy machine. Times are CPU time. The block cache has 384 MiB, and the page cache was not
limited, so a "read" is a system call and not always a wait for the disk.

| Size of the store, MiB | 444 | 1,030 | 2,994 | 8,060 |
| --- | --- | --- | --- | --- |
| Files; sorted runs | 32; 4 | 47; 3 | 118; 4 | 240; 6 |
| Opening it, ms | 5 | 15 | 15 | 25 |
| Go's heap, MiB | 1 | 1 | 1 | 1 |
| Writing a row, compactions included: µs; bytes written | 3.9; 114 | 11.7; 456 | 8.5; 348 | 5.7; 192 |
| Reading any account: µs; reads | 22; 1.0 | 18; 1.1 | 21; 1.1 | 33; 1.1 |
| The first thousand reads after opening: µs; KiB | 58; 22 | 40; 43 | 94; 108 | 106; 62 |
| Looking for a key that is absent: µs; reads | 4.6; 0 | 3.7; 0 | 4.7; 0 | 27; 0.9 |
| One pass of collection after a million writes, µs a write | 7.6 | 11.3 | 15.5 | 20.2 |

- Eighteen times the data leaves memory the same, and a read at one block.
- The last column is past the point where the bottom filters are ignored. An absent key then costs a block too.
- A pass still grows with the data, which is why a range must earn it.
- **The row for writes understates.** It is of a million scattered writes after a fill in order of key, and depends on
  which compactions those happened to start. They do not reach the lowest levels, as months of writes would.

Five nodes with 4 and 12 times their `--memory` are in [the results](results/2027-01-01-cost.md#narrow-rows).

## 30 TB, by calculation

| For one of 150 nodes, at 50,000 transfers/s | | From |
| --- | --- | --- |
| Data | 1 TB, in 2,000 replicas | 30 TB × 5 / 150, and 60,000 ranges |
| Rows written | 10,000 a second | 30 for a transfer, replicas included |
| Write amplification | about 27 | a flush, level 0 at about 4, and four levels at about 5.5, if writes are spread evenly |
| Written by compactions | 8 MB/s | 30 bytes a row on disk |
| CPU for that | 0.2 cores | 2 µs a row, and 0.021 µs for each byte written, fitted to the table |
| Reads from the disk, with nothing but indexes cached | under 2,600 a second | 7 look-ups for a transfer and its read, at 1.1 each |
| Block cache that the indexes and upper filters need | about 12 GB | a guess of 1% of the data, and a fortieth of a tenth |
| So `--memory` | 32 GiB | the cache is 3/8 of it |
| Opening the store | about 3 s | 25 ms for 8 GB, if it grows in proportion |
| Replaying the log | as now | it is [bounded](raft-log.md) at about 256 MiB |

With less memory a read also loads an index block of 64 KiB, as the first reads in the table do. Nothing in this
section has been run.
