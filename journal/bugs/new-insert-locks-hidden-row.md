# An insert locked the hidden row that had its key

Status: fixed.

**How it showed.** Found beside S13. Under policies, `BEGIN; INSERT ... ON CONFLICT DO NOTHING` with another tenant's
key held up that tenant's writes for as long as the transaction stayed open. So did a plain INSERT, an upsert or an
UPDATE of the key that failed inside a savepoint.

**Cause.** A new row's keys are locked to see whether they are free, and a savepoint keeps its locks.

**Fix.** Under policies, and through a `security_barrier` view, a key is read first, and locked only if it has no row.
An upsert first checks that the row which it meets is visible. If a row is committed between the read and the lock, the
lock is given back (`kv.Op.OnlyVacant`). A foreign key's check takes a shared lock on a hidden parent, as in PostgreSQL.

**Test.** `TestAnInsertDoesNotLockAHiddenRowThatHasItsKey` in `sql/sqltest`.
`TestAnInsertDoesNotLockAHiddenRowThatIsCommittedMeanwhile` in `sql`, and
`TestALockForAVacantKeyIsGivenBackIfItFindsARow` in `sim`, with a planted bug.

**Cost.** Under policies, in a transaction that takes locks as it goes, an insert makes one more trip and an upsert up
to two.
