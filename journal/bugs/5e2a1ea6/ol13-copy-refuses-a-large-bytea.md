# OL13. The first copy refused a `bytea` of over 32 MiB

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed.** The copy of a value of 34 MB stopped with `54000`. PostgreSQL 15 and 18 copied it, and our stream took it too.

**Cause.** A row of COPY data may have 64 MiB, and the text of a `bytea` is twice as long as its value.

**Fix.** A subscription's row may have 128 MiB. A value that exceeds 64 MiB once it is parsed is still refused.

**Test.** `TestASubscriptionCopiesAnyValueThatFits`, which was seen to fail without the fix.
