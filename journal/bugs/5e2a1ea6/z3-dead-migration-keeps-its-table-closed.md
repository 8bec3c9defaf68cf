# Z3. An undone migration's table stays closed while the next schema change lasts

Status: fixed. An independent stress test found it.

**How it showed.** A migration had closed a table when its node was killed. A job of 40 s that never touched that table was
next for the catalog's lock. Writers waited 41.5 s, and 1.9 s without the job. A plain ROLLBACK did the same, once.

**Cause** (read). `Engine.endPendingElements` leaves the work to whoever holds the lock. `Pin.Lock` removes the elements only
from that holder's own catalog, which others see at its commit.

**Test.** `TestAnUndoneMigrationHoldsUpNobodyWhileTheNextChangeLasts` in `sql` fails without the fix.

**Fix.** Whoever gets the turn first commits, apart from its own transaction, that the leftover elements ask nothing more
(`Pin.Reopen`). That covers a closed table, view or sequence, a CHECK, a foreign key and a forthcoming view. A leftover
index stays as one that writers only clear, since its keys may go only behind a barrier. On three real nodes the table then
took a write after 2.0 s.

**Cost.** One more commit, for the first change after a migration that was undone.
