# Rare patterns of to_char, to_number and to_date gave other results

Status: fixed.

**How it showed.** `to_date('202405', 'YYYYWW')` gave the year 202405. `to_number('-014', 'FMB090')` lost its sign.
`SSSS` was added to `SS`, `MI` and `HH24`. `B`, `C`, `FMOF`, `TMRM`, an interval's `Q` and its negative `MS` were
written otherwise. A cast of text to `interval minute` read a bare number as minutes. Random calls of 1,000 functions
and operators, compared with PostgreSQL, found them.

**Cause.** `B` and `C` were taken for plain letters. A pattern that cannot be read here was refused only if some text
was left for it.

**Fix.** Those patterns are refused with `0A000` from the start. The rest is as in PostgreSQL.

**Test.** `format_patterns.sql`.

**Cost.** None.
