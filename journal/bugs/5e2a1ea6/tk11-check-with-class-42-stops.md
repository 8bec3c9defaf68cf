# TK11. A subscription still stops at a CHECK whose error is of class 42

Status: [fixed](tk11-check-with-a-syntax-error.md). Found by an independent test of clients, SQL and loads, on one node and with no fault.
[The fix of TF4](tf4-check-with-another-error-stops.md) misses it. 5e2a1ea6 has it too.

**Promise.** A subscription applies what a PostgreSQL subscriber would.

**How it shows.** A CHECK's function reads a type's name from the table `kinds`, and casts to it with EXECUTE. One transaction of the source inserts a row, a kind, and a row of that kind.
The subscription fails with `42601`, and had not got past that after 25 s, in 2 runs of 2. PostgreSQL 15 applies it.

**Cause.** It was read in the code. The two rows are merged ahead of the kind, and `mayComeOfMerging` tries again in order only after six classes of error.
