# An EXCEPTION block caught the conversion of its own RETURN

Status: fixed.

**How it showed.** In a comparison with PostgreSQL 15. A function that `RETURNS int` ran `RETURN n` with a `bigint` that
did not fit, in a block with `WHEN others`. The handler ran, the block's writes were undone, and the caller got the
handler's value. PostgreSQL fails with `22003`. So it was for a value outside a domain.

**Cause.** RETURN converted its value on the spot. PostgreSQL does that after it has left every block.

**Fix.** So do we. RETURN NEXT still converts at once, as in PostgreSQL.

**Test.** `sqltest/testdata/errors_of_return.sql`.

**Cost.** None.
