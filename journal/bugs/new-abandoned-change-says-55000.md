# An online change that another node had removed ended with 55000

Status: fixed.

**How it showed.** A gateway was paused during `CREATE UNIQUE INDEX`. Another node took the job over, met a duplicate,
and removed it. The client was told `55000`, that another statement had dropped it.

**Cause.** The gateway cannot tell who removed its job, and used a code that clients do not retry.

**Fix.** The code is `40001`. A retry gives the row's own error.

**Test.** `TestAChangeThatAnotherNodeTookOverAndRemovedIsToBeRetried` in `sql`.

**Cost.** None.
