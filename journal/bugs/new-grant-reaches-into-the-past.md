# A new right let a role read rows that had been deleted before it

Status: fixed.

**How it showed.** An operator deleted some rows, and then granted SELECT on their table to a partner. With
`regionfast.as_of` the partner read the deleted rows, for `version_retention`. So it did after a new membership, a new or
wider view, `BYPASSRLS`, or a new body for a policy's function. In PostgreSQL it could never have seen them.

**Cause.** A read of the past was checked against the present privileges alone.

**Fix.** It is checked against the catalog of its own time as well (`permitThen`), and fails with `42501` unless the role
could then have read the whole table, or the same part of it. A deleted row that the role could read while it existed
stays readable: that shows it nothing which it could not have kept.

**Test.** `TestARoleCannotReadAPastThatItHadNoRightTo` in `sql/sqltest`, with 18 ways to gain a right.

**Cost.** If the catalog has changed since the time that an ordinary role reads, its node may read the old catalog once.
