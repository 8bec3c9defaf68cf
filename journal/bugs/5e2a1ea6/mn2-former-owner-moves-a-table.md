# MN2. A former owner split a table and moved its home

Status: fixed. Found by an independent test of the manual.

**How it showed.** It did so in a transaction that had read the table before REASSIGN OWNED.

**Cause.** The check used the transaction's catalog, but a placement takes effect at once.

**Fix.** `placed` confirms at the present what its checks have read.

**Test.** `TestAFormerOwnerPlacesNothing` failed without the fix.

**Cost.** A placement fails with `40001` if its transaction has used a definition that has since changed.

**The same mistake elsewhere.** `place_with` goes through the same function.
