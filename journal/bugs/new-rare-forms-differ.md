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

## Rare differences that remain

- `ON UPDATE CASCADE` fails with `23503` if the child's column would round the new key back to the old one. PostgreSQL
  leaves that child dangling.
- A cursor `FOR UPDATE` locks all its rows when it is opened. Any cursor or `FOR` loop may compute a row before it is
  fetched, so a SET in between need not affect it. A loop over a query `FOR UPDATE` comes to every row that it has
  locked, even one that its body has changed since. PostgreSQL does that for the rows that it has read ahead: ten at
  first in a function, and none in a procedure that may commit.
- A `RETURN QUERY` that joins, groups or writes adds no rows if it fails. If its error is caught, PostgreSQL keeps those that its plan had come to.
- `inet_server_addr` and `pg_postmaster_start_time` describe the node that the client is connected to.
- If a `json` value has an escape that text cannot hold, such as `\u0000`, its other parts can still be picked out.
- An array of a domain's values, as from `array_agg`, is an array of the domain's base type.
- `width_bucket` gives the right bucket where PostgreSQL 15 overflows. `interval '04:05 1.5 days'` keeps the half day
  that PostgreSQL drops, and `'ǅ' ~* '[ǅ]'` is true.
- `xmax` exists only in the RETURNING of an upsert, where it is an `oid`: 0 for a row that was inserted, and 1 otherwise.
- A cascade from several parents changes their children in one pass, and not parent by parent. Triggers can see that, and
  [a few other matters of order](ruled-out/schemas-and-triggers.md).
- A data-modifying CTE runs to its end when it is first read. If two parts of a statement write one row, only one does,
  or the statement fails with `21000`. PostgreSQL calls their order unpredictable.
- A client is told that a table's whole row has the type `record`. Its value is the same.
- As in PostgreSQL, how often a volatile function is called in a join depends on the plan. Here a condition that calls
  one is tested on the joined rows.

## Rare forms that are refused

- `ntile` of a column that is NULL in the first row of a partition, and not in all; reading a `J` that another number
  follows at once.
- **Spellings:** dates with labelled fields (`Y2001M12D27`); intervals in ISO 8601's alternative format or with an
  exponent; rare abbreviations of time zones, and POSIX zones with summer time; `f(row)` for a column, and `row.f` for
  a function; `RN` and `V` in a number's picture, `J` and the ISO fields in an interval's, and reading `W`, `WW`, `CC`,
  `RM` or `Y,YYY` in a date's.

## Refused so as not to differ

Some rare forms are refused because they would otherwise differ from PostgreSQL: grouping sets that have one expression
under two names; anonymous records in one column whose fields have types such as a date and a timestamp,
or other names if those are used;
in a statement that makes an array of a domain's values, a function that is overloaded on that domain, or a cast to it
that could change a collation; a word boundary on text with letters beyond ASCII, and `\m` or `\M` that need not touch a word;
the `plpgsql.*` settings, other than at their defaults; dropping a column of a table whose whole row a
CHECK or an index uses, or adding one under such an index; `ON CONFLICT ... WHERE` with another condition on the same
columns than its index's; a column with the name of its table, if a CHECK or an index uses the whole row by that name;
renaming an enum's label if an index, a generated column or a partition key casts that enum to or from text;
a picture of `to_char` with a decimal point or `TH` and no digit, or with a sign after `PR`, or with a trailing sign and no
fraction, or with anything after a fraction for which a float has no digit left; and adding or renaming
a column of a table if a view would then read it, because it takes a value of the row type apart, as in `(f()).*`.
