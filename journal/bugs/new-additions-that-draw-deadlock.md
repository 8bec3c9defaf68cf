# Transfers that took their rows in one order deadlocked, if they then drew an id

Status: partly fixed.

**How it showed.** Ten clients added to five of eight accounts in order of id, one statement at a time, and then inserted
entries with a serial. In 6 of 9 short runs over five regions some got `40P01`. PostgreSQL gives none, and nor did we before
[ids were ordered under a lock](new-ids-under-a-lock-without-a-write.md).

**Cause.** A draw goes back for the exclusive locks of the rows that were only added to. By then another transaction may
have overtaken the shared lock, and be waiting for a later row. Three things made that common:

- A node learned to lock at once only from the transactions that had not. So it kept forgetting.
- A transaction that began before the node had learned went on to lock its later rows, ahead of its earlier ones.
- The draw locked in order of key, and the application may have another order.

**Fix.** Every draw teaches the habit. A transaction that has shared one row goes on sharing until it draws. It then locks
up to sixteen rows in the order of its statements.

That left a lock that the application itself asks for between the addition and the draw. We tried having overtaken
sharers keep newcomers out. That cut the failing seeds from 49 of 60 to 11 of 150, but left some requests unanswered for
10 s, and was dropped. Now such a lock is preceded by those of the earlier additions, if nothing is known of their statements
or one of the last 1,024 users has drawn (`lockAheadOfDraw`). We had feared that this would stall a hot account after each
restart. But the first transaction to end shows that no draw follows, and those that wait then withdraw.

What is left is a draw that nothing has foretold. Only to lock every addition at once would mend that.

**Test.** `TestAdditionsInOneOrderThatDrawDoNotDeadlock`, `TestAdditionsThatDrawKeepTheHabitOfLocking`,
`TestAnAdditionBeforeALockAndADrawDoesNotDeadlock` and `TestAdditionsBeforeALockStopQueueingOnceNoDrawHasFollowed` in `sim`,
with four planted bugs. `TestADrawThatNothingForetellsDoesNotDeadlock` is expected to fail.

**Cost.** Until its node has learned, a draw takes a trip more wherever the transaction's rows went down in key, and a lock
takes a trip more for each earlier addition.

**Known issue.** A transaction that is sent one statement at a time, and that adds to one row, locks another and then calls `nextval`, can
get `40P01` although all keep one order, if the earlier users of that UPDATE have not called it, or not the last thousand. Retry,
or lock the first row `FOR UPDATE`.
