# Q16. `pg_dump` turned arrays of `char` and `bit` into arrays of one character

Status: fixed.

**How it showed.** `char(3)[] DEFAULT '{USD}'` was restored with the default `{"U  "}`. A column of `bpchar[]` was
restored as `character(1)[]`, and its rows then failed to load.

**Cause.** `format_type` knew that `character` and `bit` without a length mean a length of 1, but not that their arrays
do.

**Fix.** An array is spelled as its element is.

**Test.** `dumped_defaults.sql` in `sql/sqltest`.

**Cost.** None.
