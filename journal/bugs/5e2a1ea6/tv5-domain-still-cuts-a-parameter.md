# TV5. Two more casts to a domain cut a parameter

Status: fixed. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
[The fix of SL5](sl5-cast-to-a-domain-cuts-a-parameter.md) missed them, and 5e2a1ea6 has them too.

**Promise.** Results and errors are PostgreSQL 15's.

**Steps.** Make a domain `currency` over `char(3)`, and a type `amount (n int, c currency)`. With `EURO` for a parameter of no declared type,
`ROW(1, $1)::amount` and `currency($1)` give `EUR`. PostgreSQL fails with `22001`.

**Cause.** The rule was only in `typeCast`, and only for that one use of the parameter.

**Same mistake.** 122 statements were compared with PostgreSQL 15, each with a literal, with EXECUTE, and with a parameter of no type, of `text` and of `varchar`.
A `ROW` in an array or in another `ROW` cut too. A second use of a parameter saw `1.239` where its domain had made `1.24` of it. `5` for a domain over `interval minute` became zero,
as a parameter, and as a literal in a routine's call.

**Fix.** A parameter of no type that a cast, a field, a column or a routine first wants as a domain is read with that domain's modifier when it is bound (`inferDomain` in `sql/plan/usertype.go`).
The plan's expressions are as they were. A literal that does not fit its template is planned as it was written, and so is still cut.
An inner `ROW` has taken its parameters for text before its type is known, so there the value is converted as for an assignment.

**Test.** `parameters_of_domains.sql` in `sql/sqltest` fails without the fix.

**Cost.** None for a plain transfer. A parameter that one row of VALUES gives both to a domain and to another type is now rounded for both. PostgreSQL refuses that statement.
Two forms that PostgreSQL refuses keep their whole value here, and [K44](../k44-wrong-codes-and-early-checks.md) lists them.

## A field of a column

An independent test of the late fixes noted that `UPDATE t SET r.x = $1` stored zero for `5`, where the field is a domain over `interval minute`.
An assignment to a field now infers the domain too. The last steps of `parameters_of_domains.sql` were seen to fail without that.
