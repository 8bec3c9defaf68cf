# A dump turned a body with BEGIN ATOMIC into a quoted one

Status: fixed.

**How it showed.** Each script of `sqltest` was stopped midway, dumped, loaded, and played on. A loaded routine no longer
followed its tables through a rename, nor kept them from being dropped. A new column could take the place of its parameter,
and it then gave another answer.

**Cause.** `pg_get_function_sqlbody` gave NULL, so `pg_dump` wrote the body in quotes.

**Fix.** That function and `pg_get_functiondef` show the body, and `pg_depend` has what it needs. `RETURN x` shows as
`BEGIN ATOMIC SELECT x; END`.

**Test.** The script `dumped_atomic_bodies.sql`. A dump of thirteen such routines was loaded here and into PostgreSQL.

**Cost.** None.
