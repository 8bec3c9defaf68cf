# E5. A join on a hot key does not spill

Status: open. An independent test of queries found it.

**How it showed.** On a node of 384 MiB, a join with 500,000 entries of 400 bytes failed with `53200` if one merchant had
most of them. It passed if they were spread over 50.

**Cause** (read). `largeJoin.seek` holds all the right rows of one key in memory.

**Test.** `TestAJoinOnAHotKeySpills` in `sql` is expected to fail.
