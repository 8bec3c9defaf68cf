# C7. A subscription went on past commits that it never got, after its source had failed over

**Found by** an independent test of the connectors.

**How it showed.** A standby that lacked the last commits was promoted. The subscription stopped, and went on by itself once the new log was as long as the old.

**Cause.** The length of the log was all that it compared.

**Fix** (`subscription/history.go`). The position also has the timeline, and the place and time of the last transaction.

- On another timeline, the history file must show that the fork comes after the last transaction, and after every table's copy. The position then moves back to the fork.
  Without that, a failover that had lost nothing of ours still made us skip the new commits just after it.
- A folder that is put back keeps its timeline. So a stream begins with the last transaction once more, unless the slot has been told of it. That must come as it was,
  and no other before the position. The slot is told nothing until then.
- If a log is too short and no transaction can show that later, the refusal is stored.

From reading: a subscription that was given a slot of another system kept its tables' positions in the old log, and dropped the changes below those. It now forgets them.

**Test.** `TestASubscriptionStopsIfItsSourceHasLostCommits`, which was seen to fail without the fix.

**Cost.** One transaction may be read twice after a reconnection. The position has three more fields. One from 5e2a1ea6 takes the source as it first finds it.

## Copied rows

**How it showed.** The source's folder was put back to before a table's copy, with no new timeline and no loss of a streamed transaction. Its log
had outgrown the copy before the worker connected. The subscription kept rows that the source had lost, and dropped new commits that lay below the copy's snapshot.

**Fix** (`subscription/lookahead.go`). Before it copies from a snapshot, the worker reads the slot up to there, and tells it nothing. Each table keeps the
place and time of the last transaction. The stream must later have that one, and no other between it and the snapshot.

| Option | Why not |
| --- | --- |
| Write a message to the source's log | Its other consumers would get it, and only version 14 and later can send it to us. |
| Keep a second slot as a mark | It could be left behind, and the source has few. |
| Copy again after each restart of the source | A crash would cost the whole copy, and a machine's snapshot does not restart it. |
| `pg_logical_slot_peek_binary_changes` | The source would spool the whole backlog to its disk. |

**Test.** `TestASubscriptionStopsIfItsSourceHasLostCopiedRows`, whose first case was seen to fail without the fix. A crash that loses nothing does not stop the subscription.

**Cost.** The source decodes the slot's backlog once more for each snapshot, and the copy waits for that and for the slot to be free.

## A change of publications

**How it showed.** The marks are transactions of the stream, so a change of the subscription's publications forgot them. If the folder was put back
to before that change, and no transaction had been streamed since, the loss stayed unseen.

**Fix** (`subscription/former.go`). Each mark is kept, with the publications that it was made under. Before it streams, the worker looks for it in a stream of those,
unless the slot has moved past it or a later transaction stands for it. The source decodes by its catalog of that time, so the publications may have been dropped.

**Tests.** One case of each of the two tests above fails without the fix. Another drops the former publication, and crashes the source with no loss.
We also changed the publications 15 times under writes, once each with PostgreSQL 13, 15 and 18. No subscription stopped, and the counts of rows agreed.

**Cost.** The position and each table have one more field. After a change of publications, a connection may read part of the slot twice.

## What is left

A table that is added to a subscription may have rows that were written after the last streamed transaction, and that the slot has moved past.
If the source is put back to just before those rows, and loses nothing that was streamed, the subscription keeps them.
`TestASubscriptionStopsIfItsSourceHasLostRowsOfATableThatItDidNotFollowYet` is expected to fail for that. The slot cannot be read there again, so no mark can be made,
and a slot that has gone back proves nothing, since a crash does that too. A message in the source's log would close the gap, at the price in the table above.
