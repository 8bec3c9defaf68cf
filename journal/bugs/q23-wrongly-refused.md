# Q23. Statements that PostgreSQL accepts failed with codes other than `0A000`

Status: fixed.

**How it showed.** Six did. A rewrite failed on old rows that break a NOT VALID check. An upsert through a view WITH
CHECK OPTION failed on a proposed row that it would not store. A deferred MATCH FULL key was checked at once. SET NOT
NULL took a composite of NULLs for NULL. A call of a function that is overloaded on a domain was ambiguous. A foreign
key from a timestamp to a date got `42804`.

**Cause.** Each had its own: the first three were checked too early or too widely, the fourth used `IS NULL`, and
overload resolution saw only base types.

**Fix.** The first five do what PostgreSQL does. A user's function on a domain now also wins over a built-in one on its
base type, which was silently called. A foreign key between different kinds of date, or from a double to a real, is
refused with `0A000`: it is rare, and a child's value must here be converted to its parent's key.
So is passing a variable, a parameter or a field to a function that is overloaded on a domain, as their domains are not
known there.

**Test.** `wrongly_refused.sql` in `sql/sqltest`.

**Cost.** None.
