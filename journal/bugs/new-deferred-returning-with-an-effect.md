# An addition's RETURNING with a lasting effect lost its row

Status: fixed.

**How it showed.** `UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance, setval('s', 8)` answered
`UPDATE 1` with no row, if a later statement of its transaction failed. With two rows, or a second effect, it failed with
`XX000`. So did a session's advisory lock in place of `setval`.

**Cause.** Such a row is filled in after the commit, and a run that fails with a gap is made again. An effect that cannot
be repeated is refused once there is a gap. But the effect in RETURNING came just before its own row's gap, so the run could
then neither fill the gap nor start again.

**Fix.** The effect is refused from the moment that the addition is made. The next run locks the row.

**Test.** `returning_with_effects.sql` in `sql/sqltest`.

**Cost.** Such a statement takes a lock.
