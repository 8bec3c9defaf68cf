# The wrong overload was called if one had a domain for a parameter

Status: fixed.

**How it showed.** With `f(bigint, pos)` and `f(float8, numeric)`, a call with two values of the domain `pos` ran the
first, and in PostgreSQL the second. Random overloads showed it. A function in SQL could also return a row with too many
fields as an output, and lose them.

**Cause.** A parameter of a domain counted as an exact match for its base type.

**Fix.** It is exact only if all the arguments are, and otherwise counts as a conversion.

**Test.** `overloads_with_domains.sql` in `sqltest/testdata`.

**Cost.** A call that PostgreSQL finds ambiguous now fails here too, also in a view or a routine that was made before.
