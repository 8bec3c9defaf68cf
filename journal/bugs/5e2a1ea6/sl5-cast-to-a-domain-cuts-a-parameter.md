# SL5. A cast to a domain cut a parameter that was too long

Status: fixed. An independent test of drivers saw it once.

**How it showed.** With a domain `currency` over `char(3)`, `$1::currency` made `EUR` of `EURO`. PostgreSQL fails with `22001`.

**Cause.** There a parameter of no declared type takes the domain for its type, and is read as one. Here it took the domain's base type, and an explicit cast cuts.

**Fix.** Such a parameter is converted as for an assignment. A literal is still cut, as in PostgreSQL.

**Test.** `parameters_of_domains.sql` in `sql/sqltest` fails without the fix.

**Cost.** None, since [the fix of TV5](tv5-domain-still-cuts-a-parameter.md) has replaced this one.
