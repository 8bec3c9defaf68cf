# Some rare forms gave another result than PostgreSQL's

Status: fixed.

**How it showed.** In [random comparisons](ruled-out/built-ins.md) with PostgreSQL 15, and in its regression suite.

- `RANGE nextval('s') PRECEDING` took in other rows.
- `lower((ROW(c::varchar)).f1)` kept the collation `"C"` of `c`. `(ARRAY[d])[1]::its_domain` took the domain's collation
  in place of the column's. The text of the catalog was not under `"C"`.
- In the picture of a date: `FMFM`, `FMTH`, `SSSS` before another number, `J` beside a month, a day or `DDD`, `MS` beside
  `US`, an `ID` above 7, and `HH` of an interval of minus twelve hours. In that of a number: `TH` away from a digit, `SP`, a
  separator after the point, and a float that is infinite or too large.
- `Ⓐ` was no letter, `ǅ` was not in `[[:lower:]]`, and `~*` took `ς` for `[σ]` and the Kelvin sign for `k`.
  `\d{02}` was read as a digit and four plain characters.
- `make_timestamptz` took the offset `+100` for a hundred hours.
- `date_trunc` in `MSK` ignored Moscow's summer time until 2011, and its older offsets.
- A string that `json_to_record` puts in a `json` field, `'"a"'::jsonb @? '-$'`, `acldefault`, the last digit of a variance of
  numbers with over 8,000 decimals, and a gap in an identity after `OVERRIDING USER VALUE`.
- Malformed input was read: a stray `T` or a second date in a date, a month in a time of day, a space inside a byte of
  `bytea`, unknown flags in a binary array, an empty width in `format`, and fields of `to_timestamp` or of an interval that
  conflict.

**Cause.** Each had its own. The offset was part of the expression that finds a frame's edge, and so was computed for each
comparison. PostgreSQL fixes the type of a `ROW` before it derives collations. An array here does not know the domain of its
elements. Go ignores case by taking all letters that fold alike, and PostgreSQL by taking a letter's lower and upper case.

**Fix.** All are now as in PostgreSQL, but for these, which fail with `0A000`:

- reading a `J` that another number follows at once; and in a number's picture, a sign after `PR`, or `TH` with no digits;
- `ntile` of a column that only begins with NULL;
- a cast to a domain or an overload on it, where the value may have come out of an array of that domain other than by
  `(ARRAY[...])[n]`, and the result would depend on that.

Where PostgreSQL fails because a field of a `ROW` has no collation, we take the default. We do not copy two of its
mistakes: it drops the half day of `interval '04:05 1.5 days'`, and `'ǅ' ~* '[ǅ]'` is false there.

**Test.** In `sqltest/testdata`: `frame_offsets_once.sql`, `parts_under_c.sql`, `casts_to_a_domain_under_c.sql`,
`stray_parts_of_pictures.sql`, `pictures_run_together.sql`, `rare_letters.sql`, `truncating_in_msk.sql`,
`json_escapes_without_text.sql`, `ntile_of_nulls.sql`, `rare_calls.sql` and `malformed_input.sql`. In `types`,
`TestABinaryArrayWithUnknownFlagsIsRefused`.

**Cost.** A picture such as `SSSSYYYY` that was used for five digits must say `SSSSS`, and `JHH24` needs a separator. Dates
that PostgreSQL refuses, such as `Fri 2020-01-03`, are no longer read. An index or a generated column over one of the forms
above holds the old results, and must be made again.
