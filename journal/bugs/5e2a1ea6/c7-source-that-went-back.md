# C7. A subscription went on past commits that it never got, after its source had failed over

Status: fixed.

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

The same happened to a table that was added later, if its rows had been written after the last streamed transaction, and the slot had moved past them.

**Fix** (`subscription/marker.go`). After it takes a snapshot, the worker commits a *marker* at the source: a transaction that has only a logical message.
Each table keeps the marker of its snapshot. The stream must show that marker, and it then becomes the position's last transaction. So everything that the
subscription has taken lies before one transaction that the source must be able to show again.

| Option | Verdict |
| --- | --- |
| **Write a message to the source's log** | Built. We had first ruled it out, as only version 14 and later can send a message. That was a wrong guess: version 13 sends the message's transaction as an empty one, which is enough. |
| Read the slot up to the snapshot before the copy, and keep the last transaction | Built first, as `lookahead.go` in cb830dda. It decoded the backlog once more, and had nothing to keep for a table that was added later. |
| Keep a second slot as a mark | It could be left behind, and the source has few. |
| Copy again after each restart of the source | A crash would cost the whole copy, and a machine's snapshot does not restart it. |

A marker is known by its transaction id, and by bounds for the place and the time of its commit, since version 13 shows no more.

The stream now asks for messages, so it has those of other programs too. If such a transaction counted as the last one, a failover that had lost only a
heartbeat would stop the subscription. So only a transaction with a change, or a marker, counts.

## A change of publications

**How it showed.** The last transaction may not be in the stream of the new publications, so a change forgot it. If the folder was put back
to before that change, and no transaction had been streamed since, the loss stayed unseen.

**Fix.** The position names the publications that it was read with. While those differ from the subscription's, the worker checks the last transaction with one
call of `pg_logical_slot_peek_binary_changes`, unless the slot has moved past it. It then writes a marker, so that the new stream soon has a last transaction of its own.
The message alone could not replace that check, as we had hoped: the publications can be changed while the source is out of reach.

## Tests and cost

The five tests of `subscription/history_test.go` pass with PostgreSQL 13, 15 and 18. The one of a table that is added later was an expected failure before.
One has a role with only `REPLICATION` and `SELECT`, whose transactions are read-only by default.

The source commits one small transaction for each snapshot and each change of publications, and sends the subscription all logical messages.
A subscription that cb830dda has stored loses the marks of its copies, and gets a marker when it first connects.

**Limits.** A standby cannot write a marker. Its timeline, the length of its log and its last transaction are still checked. A source whose wall clock is set back
during a marker's commit stops the subscription needlessly.
