# Built-in functions, operators and casts: a second comparison

These were one-off random comparisons with PostgreSQL 15, on one node at 953da5f3, after
[the first](values-and-sessions.md). Results, their types and error codes were compared, in ten time zones. The scripts
are not kept. No statement gave `XX000`, panicked or hung.

| What | Statements | Result |
| --- | --- | --- |
| Some 850 signatures from `pg_proc`, `pg_operator` and `pg_cast`, on random and extreme values | 140,000 | Only what is listed below |
| The same with mixed types and untyped literals, and the special forms of the grammar | 179,000 | The same |
| The same nested three deep, over columns; and powers and remainders of extreme numbers | 137,000 | [Infinite powers](../new-infinite-powers.md) |
| Aggregates, frames, inserts and additions, over tables of 29 types and modifiers | 97,000 | [Frames over times](../new-range-over-times-counted-days.md) |
| Mangled text, the binary format both ways, `DateStyle`, `IntervalStyle` and `to_date` | 244,000 | Only what is listed below |
| Pictures for amounts, arrays with other bounds, assignments to subscripts, rows, escapes in JSON | 161,000 | [Escapes in `json`](../new-json-escapes-became-other-text.md) |
| Every time zone and abbreviation from 1970 to 2200, the code points up to U+D000, and numbers of up to 1,600 digits | 8,600 | Only `initcap` after rare letters, as docs/differences.md says |

These differ, and are left as they are:

- PostgreSQL is the one that is wrong. It overflows when a time meets an interval of 292,000 years, drops the sign `MI`
  from a long `real`, and casts a `"char"` beyond ASCII to invalid text.
- [Some rare forms](../new-rare-forms-differ.md) gave another result, or were read though malformed. They are mended.
- Some rare input is refused: an LSN of all ones, `exp` and `power` with results of thousands of digits, base64 that
  goes on after its padding, and a negative subscript in an array of `jsonb` that the assignment itself makes.

## After those forms were mended

Each part was compared again on random input, with an engine in the same process. These scripts are not kept either.

| What | Statements in the last run | What still differs |
| --- | --- | --- |
| `to_char` of dates and intervals, and `to_timestamp`, with stray prefixes, suffixes and quotes | 28,000 | Only refusals with `0A000`, and the codes of some errors |
| `to_char` and `to_number` of numbers | 31,000 | Only refusals with `0A000` |
| Regular expressions that ignore case, over letters with odd cases, under both collations | 12,000 | No result. Two patterns in earlier runs were accepted, though PostgreSQL refuses them |
| Other regular expressions, `SIMILAR TO` and `LIKE` | 100,000 | No result, after [a fix to `\m`](../new-word-edges-on-the-wrong-side.md). Some malformed patterns are accepted |
| Dates and times made of tokens in any order | 22,700 | No result. The codes of errors, refusals of garbled zones, and `MSK` before the date, which PostgreSQL refuses |
| Intervals, and offsets of zones, made of tokens in any order | 29,000 | PostgreSQL drops a fraction of a day that follows a clock, and refuses a `TimeZone` with seconds. It reads some garbled text that we refuse |
| JSON paths, with filters, arithmetic and variables | 20,000 | No result. Which of two errors comes first |
| Fourteen other types, likewise | 40,000 | PostgreSQL reads hexadecimal `cidr` and floats, and other rare spellings that we refuse |
| Thirteen classes, `lower` and `upper`, for every code point up to U+320C8 | 15 | What Unicode 15 added or changed, since that PostgreSQL's C library has Unicode 14 |

One change was tried and dropped: keeping the rows that a `RETURN QUERY` had come to before an error that is then caught.
How many those are depends on the plan, in PostgreSQL too. Of 18 queries, 9 differ from PostgreSQL now, each by adding no
rows. With the change 7 did, each by adding rows that PostgreSQL does not, one of them the row that an INSERT had failed on.
