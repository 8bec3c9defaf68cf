# OL11. An insert into a table with no columns stopped a subscription

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** The library takes that message for one byte too short.

**Fix.** It is given one more.

**Test.** `TestATableWithNoColumnsIsFollowed`.
