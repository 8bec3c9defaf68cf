# Making a collection of 60,000 ranges cheaper

Status: in use. It follows [the first study](collector-stalls.md) and [the beat](the-beat.md#the-tail-is-gos-collector).

**Problem, and how we knew.** Stalls end the peak while the cores are a third idle. To see how much of that is Go's
collector, two clusters ran side by side on a quiet machine of 32 cores, one of them with `GOGC=off`. Each had two cores a
region and 60,000 ranges. Steps were of 20 s. Two builds took turns, three runs each: ecac37d7, and one with
[sorted runs](sorted-runs.md) and the third row of the next table. These are p99s in ms.

| Offered; busy | Build | With the collector | Without |
| --- | --- | --- | --- |
| 9,000/s; about 65% | first | 446; 165; 208 | 551; 163; 164 |
| | second | 236; 242; 228 | 163; 163; 164 |
| 12,000/s; 75 to 85% | first | 792; 524; 730 | 8,028; 169; 183 |
| | second | 637; 439; 677 | 168; 181; 169 |
| 15,000/s; over 90% | both | none held | none held |

The very first run without it was also the first to touch that much of the machine's memory. So the collector alone costs about
a quarter of the peak, and nothing else stalls a young node below 85%.

**Where its time goes.** A collection took about 400 ms of CPU, and the write barrier two thirds as much again. Nearly half
of both is one load: for each pointer, the mark bits at the end of the 8 KiB that it leads into. So the cost is in cold
pointers, and not in objects or bytes. The floor, a scan of 150 MB in order, is about 60 ms.

## Options

`BenchmarkReplication` now also times a whole collection. The five builds ran side by side, once, on a busy machine.

| | Objects a replica | µs a replica |
| --- | --- | --- |
| Before | 23.0 | 6.2 |
| A descriptor with its members and keys in one object | 19.4 | 6.2 |
| ... and a replica with its state, and a leader with its followers | 16.6 | **7.2** |
| **... and those two in slabs** | 15.4 | 3.9 |
| ... and descriptors, the directory, logs and lock tables in slabs too | 9.4 | 3.1 |

**Wrong guess: that fewer objects would help in proportion.** Above 512 bytes an object loses Go's scanning by the page, and a
pointer to it costs three cold loads. Only slabs gained, since their bookkeeping stays in the cache.

**The choice.** Replicas, leaders, the log's groups and the directory's slots are in slabs (`base/slab`). The rest of the last row
is replaced too often, or has no owner that knows when. No memory is used twice, because timers, lists and closures keep pointers
to replicas that have gone. So dead objects can take half as much again as live ones, and beyond that slabs are given up. In a
cluster of 30,000 ranges a mark then took 79 and 89 ms, against 133; one run of each. The benchmark ended at 3.5 and 3.2 µs,
against 5.4 and 7.5 beside it. Putting a replica's descriptor and Raft's leader state in slabs too gave 3.6 and 3.7, and was dropped.

We also suspected assists, since each goroutine's first is of 64 KB. They are a third of the marking once there is a backlog,
but a fortieth before, so they deepen a stall and do not start it.

## Less garbage, and fewer cold lines

| Change | By itself, for a transfer |
| --- | --- |
| The requests of commits are used again | 2.4 KB less, of 24 |
| The arena's index is outside the heap, and reads fewer keys | 0.6 KB; the store's writes fell from 29 to 24 µs in the runs above |
| An emptied log's memory is used again | 0.9 KB |
| A leader fetches only the fields that a commit touches | with the slabs, fetching fell from 33 to 22 µs; one run each |
| An integer is written without a loop | `BenchmarkFields`: 14.6 to 11.7 µs; one run each |
| Huge pages in a busy node of 512 MiB | stages that had not changed fell by 6 to 11%, for 23 MiB; one run each |

## Not reached, and next

[The last run](sorted-runs.md#in-a-cluster) still missed its p99 at 65% busy, and the replica's stages took 229 µs at 82%.

- A transfer allocates 17 KB, of which 6 are copies of frames. Followers' entries point into those, so they cannot simply be reused.
- The write barrier's cost is spread over all the code that clears or fills pooled objects.
- Outcomes that travel alone, and one log record for a frame, [are still not built](row-blocks-and-upkeep.md#not-built-and-next).
