# A transaction that let a lock go and asked for it again could get 40P01

Status: fixed.

**How it showed.** In the simulator, two transactions took turns at one lock, each giving it up as `ROLLBACK TO` does with
an advisory lock. One was aborted for a deadlock, although neither ever waited while it held anything.

**Cause.** The new holder had not yet heard of its grant, and still said that it waited for the old one. That closed a
cycle with the old holder's new wait.

**Fix.** A transaction that has let a lock go stays out of the search for 500 ms, as one does that has withdrawn a request.

**Test.** `TestAnInteractiveTransactionMayHaveManyBriefWaits` in `sim`.

**Cost.** A real deadlock just after such an unlock is found up to a second later.
