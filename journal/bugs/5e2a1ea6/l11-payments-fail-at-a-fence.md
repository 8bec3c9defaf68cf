# L11. Payments on a hot row failed beside a large UPDATE

Status: fixed. An independent test of transactions found it.

**How it showed.** Each got `40001` within a fraction of a second, for as long as the job ran.

**Cause.** A refusal was decided in one place and explained in another, which knew nothing of fences. The group was told of no row, so it did not queue, and used up its tries.

**Fix.** Both places ask `keepsOut`. The explanation also names the rows under a reservation or a block, which it had left out in the same way.

**Test.** `TestARefusalNamesTheRowsBehindAFence` in `locks`. It fails without the fix.

**Cost.** None.
