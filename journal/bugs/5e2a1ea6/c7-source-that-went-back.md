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
One case stays unseen: the source's folder is put back to before a table's copy, with no new timeline and no loss of a streamed transaction, and its log has outgrown the copy before the worker connects.
That is possible only until the stream has caught up with the copy. To tell it from a crash we would have to write a mark to the source, or copy again after each of its restarts.
A third way has not been built: to peek at the slot during the copy, and note the last transaction before its snapshot.
`TestASubscriptionStopsIfItsSourceHasLostCopiedRows` is expected to fail.
