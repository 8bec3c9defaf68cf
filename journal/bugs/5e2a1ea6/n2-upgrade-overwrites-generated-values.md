# N2. An upgrade overwrote generated values that no release had changed

Status: fixed. Found by an independent test of the operator's tools.

**How it showed.** A fee of `amount / 40` had been widened from `numeric(12,0)` to `numeric(12,2)`, and older rows had kept 3.00, as in
PostgreSQL. An upgrade, or the restore of an older backup, made that 2.75 and logged nothing.

**Cause.** Any difference between a stored value and its expression was taken for an old bug of ours, unless the expression was on a
short list of plain forms.

**Fix.** A value is overwritten only if both of these hold. Otherwise it stays, and the log names its column.

- The expression uses an operation that some release has changed. The list, in `plan/regenerate.go`, was read from the titles of the
  commits to `builtin` and `types` since a1363c0, and from the changelog.
- No narrower type would have made the stored value of the new one. Nothing records a change of type, so the value is tried against
  the types that round. The list alone would still have overwritten a widened `power(n, 0.5)`.

**Test.** `TestAnUpgradeKeepsGeneratedValuesThatNoChangeOfOursMadeWrong`, which failed without the fix. Each of its rows also has a value
that must be renewed. The older tests of generated columns played a changed result with `replace`, which no release has changed. They
now use `regexp_replace`, and expect what they did.

**Cost.** A value that an old bug made wrong stays so if its operation is missing from the list, or if it looks rounded. The log then
says how to renew it.

**The same mistake elsewhere.** The test has integers, `real`, times, dates, intervals, padded text and arrays. An UPDATE of a row's key renewed its
values ahead of the nodes, and now keeps the same ones.

**What is left.** In a column that does use a changed operation, the types that are tried have no negative scale, none above 20, and no
interval with only some fields.
