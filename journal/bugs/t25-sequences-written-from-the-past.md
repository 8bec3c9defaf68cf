# T25, O20. A session that read the past could write sequences

Status: fixed.

**How it showed.** Under `regionfast.as_of`, `setval` set the live sequence back, and `nextval` and NOTIFY worked.

**Cause.** They tested only for READ ONLY.

**Fix.** All three fail with `25006` there.

**Test.** `TestATransactionInThePastWritesNothing` in `sql`.

**Cost.** None.
