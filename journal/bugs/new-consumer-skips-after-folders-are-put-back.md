# KB14. After folders were put back, a subscriber skipped commits

Status: fixed. What remains if whole machines are put back is [a limit](../../docs/guarantees.md#disks-that-go-back), and the last section argues why.

**How it showed.** A node's folder was put back to a copy that was 25 s old. Its PostgreSQL subscriber was refused for some
seconds, and then went on by itself. It kept a row that was gone, and never got one that had been committed meanwhile.

**Cause.** A starting point was refused only while it was ahead of the present, and the cluster's time runs again over the same
timestamps ([V13](v13-backup-after-a-folder-was-put-back.md)).

**Fix.** A stream stores how far it may send before it does, with the renewal of its claim (`sql/feed/history.go`). The slot
is put back with the folders, so every position of the lost history is above that mark. Such a position is taken only if the
clock epoch is still the slot's, or if this process gave it out as the current LSN. Folders cannot all be put back without a
cold start, which opens an epoch. The slot also goes on refusing the last point that it has refused, whoever reads it meanwhile.

**What we tried, or did not choose.**

- The first fix only remembered a point that had been ahead of the present. A consumer that came later was not noticed.
- Refusing every position that was never sent stops Debezium on a slot that was made for it. It takes its own snapshot, and
  starts from `pg_current_wal_lsn()`.
- Starting such a consumer from the mark skips nothing, but leaves it the lost rows with no word.
- Letting time jump by the wall clock at a cold start would keep the histories apart, but no wall clock is trusted.

**Test.** `TestAPositionOfALostHistoryIsRefusedHoweverLateItComes` in `server/node`, and
`TestAPositionThatWasOnceAheadOfThePresentStaysRefused` in `sql/feed`.

**Cost.** No further commit. After a cold start, a good position that another node gave out is refused until the slot has
been used or advanced.

[A second reading](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.

## A second reader hid the gap

A reader that streamed from the slot first moved the mark over the lost positions, and the slot's consumer was then let in.

**Fix** (`sql/feed/fork.go`). The slot keeps the mark that it had at each cold start. A position above that must be one that
this history could have sent: a commit, which is looked up, or a keepalive's. Keepalives then keep to a grid of 67 ms, whose
offset differs between histories. The doubt [used to end](5e2a1ea6/tt6-reconnecting-reader-hides-the-gap.md) when a reader brings a position of its own from before the mark, since that
seemed to be the slot's consumer. It covers a week of positions.

We did not tell readers apart by role or `application_name`, which two may share. Nor did we refuse all that follows the mark
until the consumer returns: `pg_recvlogical` names no position at first, and does when it reconnects.

**Test.** The last part of the test in `server/node`, which got no error before.

Any position in the half second before a transaction of over 510 changes passed at first, since the LSNs of such a transaction may reach back that far.
The look-up now numbers the changes, and takes only an LSN of that form which they do reach: two microseconds for a thousand changes.
The test is `TestALargeTransactionVouchesOnlyForItsOwnPositions`.

## A lost commit shared its microsecond with a new one

An independent test of the known issues tried each position of a lost history after a second reader. The 290th passed, and skipped 10,322 commits.

**Fix.** Each cold start draws one of 255 tags for the slot, which is added to the positions from which consumers resume. A position in doubt must now
be exactly one that this history has given out. The tag is under half a tick, so it changes no comparison with another slot or with a snapshot.
That test then had 11,822 and 8,680 positions refused, and none passed.

| Option | Why not |
| --- | --- |
| A long random leap of time at each cold start | Every slot would fall behind by more than `change_retention`, and all history would expire. |
| Shift all of a slot's LSNs | A subscriber compares them with those of the slot that copies a table, and would apply a commit twice. |
| Refuse a reader with no position | See [KB15](5e2a1ea6/kb15-consumer-is-not-told-of-lost-commits.md). |

**Tests.** `TestASecondReaderDoesNotHideALostHistory` in `server/node`, which was seen to fail without the fix, and `TestNoChangeHasTheLSNOfATaggedEnd`.
`TestALostPositionPassesIfASecondReaderWasSentTheVerySame` shows what is left.

**Cost.** While a slot is in doubt, a consumer must bring a position that it was sent, that plus one, or the slot's own. A fork has one more field.

**What is left.** By calculation, a lost position passes once in 250,000 at 1,000 commits a second: both its tick and its tag must be the same.
The chance cannot be zero while an LSN is a time, since the second reader would then send the very same request. A position inside a subscription's
transaction in parts, or among the LSNs of a very large transaction, passes under any tag.

## No chance is left while the machine remembers

With [the memos of KB15](5e2a1ea6/kb15-consumer-is-not-told-of-lost-commits.md), a slot knows which positions a lost history has sent, and under which
tag. It draws another tag, and refuses every position there that lacks its own. `TestAMemoShowsEveryLostPositionAndNoOther` in `sql/feed` plays 1,000
pairs of histories that use the very same ticks. A sound consumer that resumes from a change's LSN inside a gap is refused too.

If the memo is put back with the folder, the argument above holds, and the chance remains. By reading, the LSN of a change has no tag, so
for a consumer that resumes from one, the tick alone decides: one in 1,000 at that rate. See also [TT2](5e2a1ea6/tt2-sound-subscriber-is-refused.md).
An offset between LSNs and timestamps that rises with the wall clock [would only lower the odds](94960018/k22-a-rising-offset.md).

## Why the rest is a limit

What is left needs every machine put back with its memos, and a second reader on the slot.

**No rule can remove the chance.** Take two stories that begin with the same disks. In one, the cluster first runs on, a consumer is sent position P, and all machines are put back.
In the other that never happens. From then on every node has the same bits in both, and no wall clock is trusted, so the nodes can draw the same tag and commit in the same microsecond.
A reader of the new history is then sent P too. It may reconnect and name P, and the manual promises that it goes on. The first story's consumer sends the very same request.
So the nodes can only make it unlikely that a position is used twice, by the random bits that an LSN has room for beside the time.

**PostgreSQL gives the same answer, always.** Its log is written again over the same positions after a volume is put back, on the same timeline. `START_REPLICATION` takes any of them,
with or without a second reader, and skips the new commits below it. The tests of [C7](5e2a1ea6/c7-source-that-went-back.md) do just that to PostgreSQL 13, 15 and 18, which never object.
