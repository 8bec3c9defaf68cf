# Values, the wire protocol and isolation: what was tried and held

These were one-off random comparisons with PostgreSQL 15, between 858e19d and the fixes that they led to. Their scripts
are not kept. What they found has its own files, with tests.

| What | How much | Result |
| --- | --- | --- |
| About 1,000 built-in functions and operators, on random and extreme values, in 12 time zones | 81,000 calls | [Rare format patterns](../new-rare-format-patterns.md), and those below |
| Casts, modifiers, mangled text, the binary format, and mixed types | 76,000 | The same |
| Look-ups, ranges, joins and commuting updates by values of another type, over keys, indexes and partitions of 14 families of types | 126,000 | Four differed. Three compare a timestamp with one in the hour that summer time skips. The fourth, on text arrays, was not reproduced |
| Statements of one shape with other literals | 14,000 | [Comments and keywords](../new-grammar-of-17.md) |
| COPY's text and CSV, mangled and cut anywhere | 10,800 | [The last line](../new-copy-last-line.md) |
| Sequences of protocol messages, with savepoints, cursors, settings and procedures | 4,100 | [A failed Parse](../new-failed-parse-keeps-old-statement.md), and [COMMIT in a procedure](../new-procedure-commits-in-pipeline.md) |
| Sixty schema changes, writes, splits and changes of table group in a row, in and out of transactions | 500 | No row differed |
| Two to four transactions at once on a few rows, with foreign keys, triggers, partitions, GIN, functions and caught errors. PostgreSQL then had to give every answer and the final rows in some serial order that respects real time | 4,900 rounds in five regions, 9,300 more under 57 kills, pauses and cuts, and 11,400 with schema changes, mostly on three nodes | All had such an order, but for one deferred check that came early. The same check fails on PostgreSQL's READ COMMITTED within 200 rounds |
| The schedules of PostgreSQL's isolation tests, at 12fff79e, with that same search for a serial order | Up to 25 orders of each of some 80 schedules | Nothing new. Those that differed use SKIP LOCKED, show a process's id or a setting, or cancel a DETACH. One showed that ALTER SEQUENCE accepted a MAXVALUE below the current value |
| Three builds in which some forty thresholds (batches, pages, caches, the condensing of reads) were cut to a few rows or bytes, so that small statements take the paths of large ones | Every script, and 89,000 generated statements, on real nodes; 900 seeds | No wrong answer. Two parts of one statement that write one row failed with `21000` in one build |

Left as they are: where PostgreSQL 15 overflows (`right` of -2147483648, `make_interval`, `width_bucket`) we give the
right result or an error. `to_char` pads a float that does not fit, or a picture that ends in a point, in another way.
Some nonsense dates and intervals, such as `'10 ago'`, are accepted by only one of the two.
