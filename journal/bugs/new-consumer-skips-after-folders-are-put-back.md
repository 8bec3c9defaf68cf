# After folders were put back, a subscriber skipped commits

Status: fixed for a consumer that connects while it is ahead of the cluster.

**How it showed.** A node's folder was put back to a copy that was 25 s old. Its PostgreSQL subscriber was refused for some
seconds, and then went on by itself. It kept a row that was gone, and never got one that had been committed meanwhile.

**Cause.** A starting point was refused only while it was ahead of the present, and the cluster's time runs again over the same
timestamps ([V13](v13-backup-after-a-folder-was-put-back.md)).

**Fix.** The slot remembers the last point that it has refused, and goes on refusing it. The slot is not lost, so a mistyped LSN
harms no other consumer.

**Test.** `TestAPositionThatWasOnceAheadOfThePresentStaysRefused` in `sql/feed`.

**Cost.** None.

**What is left.** A consumer that first connects after the time has passed its position is not noticed, so the guide says to drop
the slots. The slot does know that it never sent that position. But the protocol lets a consumer start at any later LSN, and
one that has taken a snapshot of its own does so.
