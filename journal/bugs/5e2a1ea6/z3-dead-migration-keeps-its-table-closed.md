# Z3. An undone migration's table stays closed while the next schema change lasts

Status: open. An independent stress test found it.

**How it showed.** A migration had closed a table when its node was killed. A job of 40 s that never touched that table was
next for the catalog's lock. Writers waited 41.5 s, and 1.9 s without the job. A plain ROLLBACK did the same, once.

**Cause** (read). `Engine.endPendingElements` leaves the work to whoever holds the lock. `Pin.Lock` removes the elements only
from that holder's own catalog, which others see at its commit.

**Test.** `TestAnUndoneMigrationsTableOpensWhileTheNextChangeLasts` in `sql` is expected to fail.
