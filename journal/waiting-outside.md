# Work that waits for a client holds no credit and little memory

**Problem, and how we knew.** At cb830dda, 300 `COPY`s that waited for their clients' rows took all 256 credits of an idle node, and every
payment got `53000`. Sixty slow readers of a plain scan took its memory for statements, and up to 17 of them failed with `53200`.

## Credits

We sent one statement on each of 400 connections to one node, and read `regionfast_admission_credits` four seconds later.

| The statements wait for | cb830dda | With lapses |
| --- | --- | --- |
| the data of a `COPY` | 256, and a payment is refused | 0 |
| `pg_sleep`, before a write | 256, and a payment takes 2 s | 0 |
| a row, a table or a unique key that an idle client has locked | 308 to 400 | 0 |
| an advisory lock, or a schema change | 0 | 0 |

The third row was a surprise. A call that waits for a lock already gave its credits back, but these transactions had been shipped to the executor.

**The options.** To give the credit back at each wait is prompt, but there are dozens of waits, and a new one would be forgotten. To have the limiter take back
any credit that no call uses covers them all, but only after half a second, so a loop of short sleeps would still take every credit. We do both. The lapse
is the rule, and it mended the `COPY`s by itself. The four waits for something outside the cluster also give the credit back at once.
A request that waits for a lock still holds its credits for half a second. That is what paces a hot row, and we left it alone.

## Memory

One node with `--memory 384MiB` and a table of 400,000 rows. The clients read nothing for six seconds. One run each.

| Readers | Live heap at cb830dda | Failed with `53200` | Live heap now | Failed |
| --- | --- | --- | --- | --- |
| 60 plain scans | 160 MB | 18 | 29 MB | 0 |
| 100 scans in descending order | 165 MB | 0 | 27 MB | 0 |
| 100 joins | 233 MB | 27 | 102 MB | 0 |
| 100 idle cursors | 218 MB | 11 | 51 MB | 0 |
| 100 scans in the order of a secondary index | 551 MB | 54 | 736 MB | 0 |

The idle node has 16 MB. An export to a fast client takes 0.08 s before and after.

**The options.**

- *Read less ahead, or start slowly.* A client that reads quickly and then pauses still holds the most, and every report pays in trips. Not built.
- *Keep half of the pool from read-ahead.* That spares the small report, but paused readers then take the cores from all later ones. Not built.
- *Spill the batches.* Each worker would still hold its page, and reading the table again costs about as much as reading a file. Not built.
- *Drop it and read it again.* This is the choice. A snapshot gives the same rows twice, so a scan goes on from a key, and a sweep from a count of rows.

The session's goroutine is inside a write meanwhile, and TLS cannot resume a write that has timed out. So a timer drops the rows, while the session is known to
touch nothing. The half second is summed over waits, or a client that reads a little every 100 ms would keep everything.

**What is left.** The last row of the table is not read-ahead. A transaction remembers each row that it has looked up by key, up to about 100,000, to check it at the
commit. That counts against the memory for transactions, and the heap grew only because no reader fails any more. A sweep with a join that looks up several keys for a row keeps
its read-ahead, as a second run might give another order. A `COPY FROM` keeps the data that it has been sent, so that it can run again.

## Cursors

A cursor `WITH HOLD`, or one that is open when its transaction writes, must keep all its remaining rows. They now go to the same kind of file as a sort's, in blocks
of 128 KiB with an index in memory, so the cursor can still scroll. At most 128 such files are open, since a cursor may stay for ever and the store needs descriptors.
A cursor that calls routines or locks rows collects them before it exists, and those stay in memory.
