# OL11. An insert into a table with no columns stopped a subscription

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** The library takes that message for one byte too short.

**What was tried first.** With one more byte the message was taken, but its rows were then left out with no error. The library gives nil for a row
with no columns, and to the merger that means no row. From reading, a delete was left out in that way even before.

**Fix.** The message gets the byte, such a row is empty and not nil, and a delete removes any one row.

**Test.** `TestATableWithNoColumnsIsFollowed`. Its insert was an expected failure before the fix.
