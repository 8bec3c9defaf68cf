# TW4. A swap of unique values in a table with no key stops a subscription

Status: fixed. Found by an independent test of the fixes of old folders and connectors. [The fix of TT8](tt8-subscription-changes-the-feeds-operations.md) brought it.

**The promise.** [A subscription](../../../docs/migrating.md) applies what its source has committed.

**To repeat it.** Subscribe to `seats (seat int UNIQUE, who text)`, with `REPLICA IDENTITY FULL` and the rows `(1, 'a')` and `(2, 'b')`.
In one transaction of the source, move a to seat 0, b to seat 1, and a to seat 2. The subscription stops with `23505`.
That showed in 2 of 2 runs. It passes without the last step, and on fc9ab64e.

**Cause** (read). Even a careful merger reduces the three changes to a swap. `changeByValue` used to delete and insert the rows, which allowed that. It is now one UPDATE.

**Fix.** A careful merger again deletes such rows and inserts them anew, but now only those that have changed. In a table that a feed may send, it changes one row at a time.

**Test.** `TestATableWithNoKeyTakesSwapsAndABusyRow` has these steps. We saw them fail without the fix only in the finder's script.
