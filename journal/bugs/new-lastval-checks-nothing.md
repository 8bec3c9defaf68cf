# lastval answered for a dropped sequence, and without a privilege

Status: fixed.

**How it showed.** PostgreSQL's own tests expect `55000` once the sequence has been dropped, and `42501` for a role with
neither USAGE nor SELECT on it. Both got the value.

**Cause.** `lastval` looked only at the session.

**Fix.** It looks its sequence up, and makes the check that `currval` makes.

**Test.** The script `lastval.sql`.

**Cost.** None.
