# V17. An upsert whose WHERE failed took no lock

Status: fixed.

**How it showed.** One transaction's conditional debit, `ON CONFLICT DO UPDATE ... WHERE balance >= 5`, was declined, and it
recorded that under a serial id. Another took the row `FOR UPDATE` at once, drew a higher id and committed first, so a poller
missed the first id. In PostgreSQL an upsert locks its row whether or not the WHERE holds.

**Cause.** An upsert that commutes makes a change in place of its lock, and a change that is declined holds nothing.

**Fix.** The upsert locks the row unless it ends with an error, and decides by the row that the lock shows (`exec/insert.go`).
A row that the commuting form finds to be new now also counts as locked for the order of later draws, as it did in the plain form.

**Wrong guess.** To lock the row after the decline seemed enough. But the transaction had by then noted that the test fails, so a
deposit that committed while it waited gave it `40001`. The change now asks for the lock in place of a decline (`kv.Op.LockIfDeclined`).

**Test.** `server/node/upsertlock_test.go`, and the upserts of `TestAReaderThatPollsForLaterTimesMissesNone`.

**Cost.** An upsert that its WHERE declines takes a trip more and an exclusive lock, or speculates. One that is not declined costs the same.

**Also looked at.** An UPDATE whose WHERE fails, and `DO NOTHING` on a row that exists, lock nothing in PostgreSQL either. A plain
INSERT orders no later draws if it is sent whole. That shows only if the row is deleted again before a rival with the same key commits.

[A later attack](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
