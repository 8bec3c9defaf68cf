# Some rare forms give another result than PostgreSQL's

Status: partly fixed.

**How it showed.** In [random comparisons](ruled-out/built-ins.md) with PostgreSQL 15. These are left:

- `RANGE nextval('s') PRECEDING` takes in other rows. PostgreSQL computes a frame's offset once. We compute it again for
  each partition, and under `RANGE` for each comparison.
- `lower((ROW(c::varchar)).f1)`, where `c` has `COLLATE "C"`, keeps that collation. PostgreSQL takes the default, and
  fails for similar forms. `(ARRAY[d])[1]::code`, where `d` is of the domain `code` and has another collation than it,
  takes the domain's. PostgreSQL keeps the column's.
- In a picture, `FM` before another `FM` or before `TH` is dropped with it. PostgreSQL prints the second.
- `'"a"'::jsonb @? '-$'` is NULL, and not false. `acldefault` spells a role that is not there in another way.
- Some malformed input is read: a stray `T` in a date, a space inside a byte of `bytea`, unknown flags in a binary
  array, and an empty width in `format`.

**Cause.** Each has its own. The offset is part of the expression that finds a frame's edge. PostgreSQL fixes the type of
a `ROW` before it derives collations. An `ARRAY` here does not know the domain of its elements.

**Fix.** These are now as in PostgreSQL:

- `SSSS` before another number in a picture, `J` beside a month or a day, `MS` beside `US`, an `ID` above 7, and
  `HH` of an interval of minus twelve hours.
- `date_trunc` in `MSK`, which ignored Moscow's summer time until 2011, and its older offsets.
- A string that `json_to_record` puts in a `json` field.
- The collation after a cast to a value's own domain, or of a value with `COLLATE`.

`THTH` in a picture, `J` before another number, and `ntile` of a column that only begins with NULL, fail with `0A000`.
To refuse a volatile offset would also refuse every function that was not declared otherwise, and those mostly give the
right frame.

**Test.** `pictures_run_together.sql`, `truncating_in_msk.sql`, `json_escapes_without_text.sql`,
`casts_to_a_domain_under_c.sql` and `ntile_of_nulls.sql` in `sqltest/testdata`. `known/rare_forms.sql` shows what is left.

**Cost.** A picture such as `SSSSYYYY` that was used for five digits must say `SSSSS`, and `JHH24` needs a separator.

**Known issue.** A few rare forms give another result than PostgreSQL's, without an error: a window frame whose offset
changes from call to call, the collation of a part of a `ROW` or an `ARRAY` that is taken apart at once, and a stray
`FM` in a picture. [docs/sql.md](../../docs/sql.md#where-we-differ) lists them.
