# Q14. ROLLUP over a routine's parameter or a constant gave wrong totals

Status: fixed.

**How it showed.** With `0 AS fee` as a key, every other `0` was NULL in the total's row. With a parameter as a key, the
report was one row of NULLs.

**Cause.** Each expression that equalled a key was overwritten in place, and all uses of a variable were one expression.

**Fix.** Each use of a variable is a copy. A constant or a parameter is replaced only where it is the key itself.

**Test.** `sqltest/testdata/effects_once.sql`.

**Cost.** None.
