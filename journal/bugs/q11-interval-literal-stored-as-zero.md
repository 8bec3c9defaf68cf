# Q11. '30' written to an `interval day` column was stored as zero

Status: fixed.

**How it showed.** `INSERT INTO terms VALUES (1, '30')` stored `00:00:00`, and not `30 days`.

**Cause.** The statement ran as a template, with a parameter for the literal. A parameter's type has no unit, so the
number was read as seconds, and then cut to days.

**Fix.** A statement in which a quoted literal turns out to be an interval runs as it was written.
`INSERT ... SELECT '30'` lost the unit in the same way, and now keeps it.

**Test.** `interval_literals.sql` in `sql/sqltest`.

**Cost.** Such a statement is parsed and planned for each new text. Prepared statements are not affected.
