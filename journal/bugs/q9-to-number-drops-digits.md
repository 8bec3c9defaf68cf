# Q9. `to_number` dropped digits from an amount

Status: fixed.

**How it showed.** `to_number('1234567.89', '9999.99')` gave 1234.89. PostgreSQL fails with `22003`.

**Cause.** It picked the digits out of the text, and cut them to the width of the picture, without following the
picture.

**Fix.** It walks the picture and the text together, and fails if the whole part overflows.

**Test.** `to_number.sql` in `sql/sqltest`.

**Cost.** None.
