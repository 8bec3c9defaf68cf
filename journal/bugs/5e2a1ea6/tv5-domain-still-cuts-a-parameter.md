# TV5. Two more casts to a domain cut a parameter

Status: open. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
[The fix of SL5](sl5-cast-to-a-domain-cuts-a-parameter.md) misses them, and 5e2a1ea6 has them too.

**Promise.** Results and errors are PostgreSQL 15's.

**Steps.** Make a domain `currency` over `char(3)`, and a type `amount (n int, c currency)`. With `EURO` for a parameter of no declared type,
`ROW(1, $1)::amount` and `currency($1)` give `EUR`. PostgreSQL fails with `22001`.

**Cause** (read). The rule is only in `typeCast`, for an operand that is the parameter itself.

**Test.** There is none in the project yet.

**Test.** `TestEveryCastRefusesAParameterThatIsTooLongForItsDomain` in `sql` is expected to fail. No fix has been tried.
