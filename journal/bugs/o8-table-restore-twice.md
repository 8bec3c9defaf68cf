# O8. Two runs of `restore --table` shared one table, and one reported a part of it as whole

Status: fixed.

**How it showed.** The first run stalled, and the second made another table of the same hidden name. The first went on
into that, renamed it, and printed the full count of rows.

**Cause.** Every run for one name used the same hidden name.

**Fix.** Each run's hidden name has a random part. A run drops the tables of earlier ones, which fail if they are still
alive.

**Test.** `TestTwoRestoresOfATableNeverShareOne` in `server/node`.

**Cost.** None.
