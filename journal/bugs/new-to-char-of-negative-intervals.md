# `to_char` differed for negative intervals and for large floats

Status: fixed.

**How it showed.** In 19,000 random calls of built-in functions, `Q` and `WW` of a negative interval were not
PostgreSQL's. Nor was a sign or a literal after the fraction of a float that has no digit left for that fraction, as in
`to_char(1e10::real, '999.99PR')`. An interval with `IYYY`, `IW` or `J` failed as invalid, and PostgreSQL takes it.

**Cause.** Each is a detail of PostgreSQL's code that its manual does not describe. Its result for such a float breaks
off, and may lose the sign.

**Fix.** `Q` and `WW` follow PostgreSQL. The others are refused with `0A000`.

**Test.** `odd_pictures.sql` in `sqltest/testdata`.

**Cost.** None.
