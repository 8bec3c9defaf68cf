# E6. Reports that run at once do not spill in time

Status: open. An independent test of queries found it.

**How it showed.** On a node of 384 MiB, three reports each grouped 300,000 rows of 400 bytes. Some failed with `53200`,
though each passed alone.

**Cause** (read). `mustSpill` compares one operator's bytes with a fixed share of the pool, whatever is free. A request for
memory that fails starts no spill.

**Test.** `TestReportsThatRunAtOnceSpill` in `sql` is expected to fail.
