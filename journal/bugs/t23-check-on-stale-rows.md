# T23. A migration checked its new constraint against stale rows

Status: fixed.

**How it showed.** With `default_transaction_read_only` and `max_staleness` set, `BEGIN READ WRITE; ALTER TABLE ... ADD
CHECK` made a constraint valid over a row that broke it.

**Cause.** The session that checks the old rows copied the settings, so its transaction was read-only, and therefore
stale.

**Fix.** That session has no `max_staleness`.

**Test.** `TestAMigrationChecksItsConstraintAgainstFreshRows` in `sql`.

**Cost.** None.
