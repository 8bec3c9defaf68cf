# E5. A join on a hot key does not spill

Status: fixed. An independent test of queries found it.

**How it showed.** On a node of 384 MiB, a join with 500,000 entries of 400 bytes failed with `53200` if one merchant had
most of them. It passed if they were spread over 50.

**Cause** (read). `largeJoin.seek` holds all the right rows of one key in memory.

**Fix.** The rows of one key that do not fit go to a file, which is read once for each left row of that key.

**Test.** `TestAJoinOnAHotKeySpills` in `sql`, which gets `53200` without the fix. It has a full join too.

**Cost.** Each left row is compared with every row in that file, even if the join has a band that narrows those in memory.

**Same mistake.** One partition of a window, and the rows of a DISTINCT, must still fit in memory, as the manual has always said.
