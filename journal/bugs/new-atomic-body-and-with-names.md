# A body with BEGIN ATOMIC read another table, if a WITH query had its name

Status: fixed.

**How it showed.** `WITH t AS (SELECT ... FROM t) ...` in such a body did not follow a rename of `t`, and then read a new
table of that name. It also depended on the caller's search path.

**Cause.** A name was left unbound if any WITH query in the body had it.

**Fix.** It is left unbound only where that query can be seen.

**Test.** The script `atomic_bodies_and_with.sql`.

**Cost.** None. A routine that an older build made keeps its unbound name until it is replaced.
