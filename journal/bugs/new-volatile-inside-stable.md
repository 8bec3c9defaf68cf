# A volatile function missed its statement's writes, if a STABLE one called it

Status: fixed.

**How it showed.** In a comparison with PostgreSQL 15. In `INSERT INTO t VALUES (f()), (f())`, a STABLE `f` called a
volatile function that added up `t`. The second call did not see the first row. In PostgreSQL it does.

**Cause.** A statement gave its rows to the transaction early only if the routine that it called itself was volatile.

**Fix.** It now does so for a volatile routine at any depth. The STABLE one still reads without those rows. If it is in
the middle of a query of the same tables, the statement fails with `0A000`: a transaction cannot show both versions at
once, and a first attempt without that refusal gave other wrong sums.

**Test.** `sqltest/testdata/volatile_inside_stable.sql`.

**Cost.** That refusal, and a trip for each row of such a statement. A function that only reads avoids both if it is
declared STABLE.
