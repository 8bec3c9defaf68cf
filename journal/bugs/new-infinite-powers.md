# A power of `numeric` with an infinite operand rounded the other

Status: fixed.

**How it showed.** In a random comparison with PostgreSQL 15. `power('-Infinity', 9007199254740993::numeric)` lost its
sign, and `power(1.00000000000000000001, 'Infinity')` was 1.

**Cause.** If either operand was infinite or NaN, both were made floats.

**Fix.** The finite one is replaced by a small number with the same sign, and the same side of 1 or the same parity.

**Test.** `sqltest/testdata/infinite_powers.sql`.

**Cost.** An index on such a power needs a `REINDEX`.
