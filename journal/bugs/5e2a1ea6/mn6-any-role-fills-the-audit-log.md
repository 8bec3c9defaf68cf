# MN6. A role with no privileges filled the disks through the audit log

Status: fixed. Found by an independent test of the manual.

**How it showed.** A loop of `DROP TABLE IF EXISTS`, or of changes to its own defaults, added 154 MiB in 5 s.

**Cause.** Of the changes that need no privilege, only a password was charged to a share.

**Fix.** A role that neither owns nor may create anything permanent has a share for its schema changes, beyond which they are
counted, and one for its defaults and grants, beyond which they are refused. To refuse both would have broken programs that make
many temporary tables.

**Test.** `TestARoleThatOwnsNothingCannotFillTheAuditLog` failed without the fix.

**Cost.** Such a role's changes to temporary objects may be only counted.

**The same mistake elsewhere.** `CREATE TEMP TABLE IF NOT EXISTS` is in the test. TRUNCATE and CREATE TRIGGER always have an
entry, since they may be on another role's table, and so do writes to an audited table. On temporary tables these are still
unbounded, until TEMP is revoked.
