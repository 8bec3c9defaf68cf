# Small differences from PostgreSQL

Status: fixed.

**How it showed.**

- ALTER SEQUENCE accepted limits that left out the sequence's value. The next `nextval` failed, or cycled.
- `ALTER PROCEDURE p`, with no argument list, failed with `42725` if a function was called `p` too.
- Dropping the `serial` column of a partitioned table failed with `2BP01`.
- `to_char` put the sign of `S.99` first, and cut short a picture such as `'1.2e-5'`, which has a point and no digit.
- `''::char(4)::"char"` lost its blank.
- A subscript of `jsonb` could not be a `char(n)`.
- A unique index on text with `bpchar_pattern_ops` let in values that differ only in trailing blanks.

**Cause.** Each rule was missing.

**Fix.** Each follows PostgreSQL, but for that index and pictures with a stray point, which are refused with `0A000`.

**Test.** `small_definitions.sql` and `odd_values.sql` in `sqltest/testdata`.

**Cost.** An ALTER SEQUENCE that narrows the limits reads the sequence, which is one trip.
