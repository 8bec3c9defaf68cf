# Transfers that took their rows in one order deadlocked, if they then drew an id

Status: fixed.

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

That still left a draw that nothing has foretold, and we thought that only locking every addition at once would mend it. But the
transaction in the way has locked its row only as a precaution, and its client has seen nothing of it. So in a cycle it now turns its
write back into an addition, and queues again (`kv/txn/requeue.go`). If it has read that row or drawn under it, one of the two must
fail. That is now `40001`, as for any lock that was lost, and as PostgreSQL's SERIALIZABLE says to the second writer of a row.

**Test.** `TestAdditionsInOneOrderThatDrawDoNotDeadlock`, `TestAdditionsThatDrawKeepTheHabitOfLocking`,
`TestAnAdditionBeforeALockAndADrawDoesNotDeadlock` and `TestAdditionsBeforeALockStopQueueingOnceNoDrawHasFollowed` in `sim`,
with four planted bugs. `TestADrawThatNothingForetellsDoesNotDeadlock` failed until the last change.

**Cost.** Until its node has learned, a draw takes a trip more wherever the transaction's rows went down in key, and a lock
takes a trip more for each earlier addition.
