# The error of a declined addition was not validated, if a NULL or a second CHECK had a part in it

Status: fixed.

**How it showed.** In an attack on [the fix of its sibling](new-decline-for-a-column-that-the-row-lacks.md), with two connections
to one node, and random checks, rows and updates.

1. A table has `CHECK (state = 'open') NOT VALID`, and a row whose state is `shut`.
2. T adds to that row's balance, gets the check's error, and goes on from a savepoint.
3. U sees that T has recorded no refusal, sets the state to NULL, and commits.
4. T records its refusal, and commits. But U must come first, and after U the addition passes.

Reading found two more ways. Under `CHECK (kind = 'house' OR balance >= 0)` and `CHECK (balance >= -20)`, a row whose kind is
NULL was refused by the second, and the commit checked only that it failed the bound of the first. And a change of two columns
could name the check of one, while the commit looked at the other.

**Cause.** A declined addition takes no lock, and its commit checks only the tests up to the first that failed. SQL's error was
taken to follow from those. It does not if it comes from a later test, if SQL tries a later test first, or if a NULL fails the
test too.

**Fix.** The tests for overflow now all come before those of valid CHECKs, as in SQL. An error stands only if the tests after the
failed one hold and are of the same column, and the table has no check that is not valid. Otherwise the statement locks the row
and looks again (`needsLock` in `sql/exec/commute.go`). A first attempt asked only that no second test fail. The random
runs then still found a 23514 where the serial order gave 22003.

**Test.** `TestTheErrorOfADeclinedChangeHoldsAtItsCommit` in `sql`.

**Cost.** Such an error takes one more trip, and the row's lock. An overdraft of one bounded column, and an `UPDATE 0`, cost what
they did.
