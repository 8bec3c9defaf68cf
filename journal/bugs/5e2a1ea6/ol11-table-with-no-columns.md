# OL11. An insert into a table with no columns stops a subscription

Status: open. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** The library takes that message for one byte too short.

**What was tried.** With one more byte the message was taken, but its rows were then left out with no error. That is worse, so it was undone.

**Test.** `TestATableWithNoColumnsIsFollowed` is expected to fail.
