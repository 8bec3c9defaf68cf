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

What is left is a lock that the application itself asks for between the addition and the draw. We tried having overtaken
sharers keep newcomers out. That cut the failing seeds from 49 of 60 to 11 of 150, but left some requests unanswered for
10 s, and was dropped. To lock the earlier additions first whenever nothing is known would stall a hot account after each
restart, also for those who never draw.

**Test.** `TestAdditionsInOneOrderThatDrawDoNotDeadlock` and `TestAdditionsThatDrawKeepTheHabitOfLocking` in `sim`, with
three planted bugs. `TestAnAdditionBeforeALockAndADrawDoesNotDeadlock` is expected to fail.

**Cost.** Until its node has learned, a draw takes a trip more wherever the transaction's rows went down in key.

**Known issue.** Transactions that are sent one statement at a time, and that add to one row, lock another and then draw a
serial, can get `40P01` although they all keep one order. That lasts until each node has seen one of them end, after a restart or
a change of the table, or for as long as most users of that UPDATE draw nothing. Retry, or lock the first row `FOR UPDATE`.
