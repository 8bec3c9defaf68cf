# E3. A join with two long lists panicked in a worker

Status: fixed. Found by an independent test of queries.

**How it showed.** The client got FATAL `XX000`.

**Cause.** Keys with over 2^20 combinations are found by a read of the session, which a worker lacks.

**Fix.** Workers look up no key that has several lists.

**Test.** `look_ups_by_two_long_lists.sql`, which fails without the fix.

**Cost.** Such a join runs on one core.
