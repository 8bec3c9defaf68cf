# A look-up relies only on the columns that it reads

**Status:** in use (`internal/kv/txn/columns.go`, `Table.SteadyColumns` in `internal/sql/catalog`).

**Problem, and how we knew.** TPC-C ran at 17% of PostgreSQL's rate, and 54% of its new orders failed with `40001`. Each
reads its warehouse's tax, while payments add to a total in the same row, and a read was validated as a whole row. A
ledger that looks up a hot account's currency before it posts has the same trouble.

| Option | Verdict |
| --- | --- |
| Make the reader wait, or lock | New orders and payments would take turns at each warehouse, for a round each. |
| Store the columns apart | It changes the format on disk, and makes a transfer write more keys. |
| A timestamp for each column | Every row and every read would pay for it. |
| **Keep the read as tests of values** | Chosen. An addition that was declined is already kept so, and checked at the commit. No message changes. |

Only the last was built and measured.

**When it applies.** Tests travel with the commit and are checked row by row, so they cost more than a read's span. A
look-up uses them only in an interactive transaction that may write, among its first 256 rows, for at most 512 bytes,
and only if it leaves out every column that this node has seen a commuting update add to. That last is a hint: without
it the read is of the whole row, as before. One-shot transactions are not affected.

**Why it is serializable.** The commit checks that the row still exists and that those columns have the values that
were read. A later read of the whole row must agree with them, or the transaction fails.

**Tests must not wait for a lock.** An addition waits at its commit for whoever holds the row's lock. A plain read never
did, and could now have deadlocked with the holder. So a row that is only tested is admitted as a read.

**Result.** [TPC-C](results/2027-01-01-applications.md#tpc-c) reaches half of PostgreSQL's rate, with no
`40001`. `internal/sim/columns_test.go` races such reads with writes, and a planted bug leaves out the check.
