# XA1. A returning node paid a transfer twice

**Status:** fixed. Release 0.1.0 has it.

**Who found it.** An independent test of rows that cross a snapshot, by reading the code and then building the outage on ten real nodes.

**How it showed.** A transfer of 100 between two accounts of 1,000 left 900 and 1,200, on every replica, with no error.

1. The transfer was acknowledged. The payee's leaseholder had the outcome in its own log only, and was then cut off.
2. Three replicas of the payer's range were away too, so the payee's next leaseholder could not learn the outcome. The record stayed open.
3. The payee's range cut its log, and split.
4. The old leaseholder came back first, was sent partial snapshots, and got the lease again. Then the others came back.

**Cause.** A snapshot shortened the old replica. `LeaveRows` played the rest of its log into the rows that it gave up, as an unsafe recovery wants, and also
offered those rows as a copy. The new half's partial snapshot only added versions to them. So that replica had both the open record and its row, and made the
addition again on top of itself.

**Fix.** `playLog` says whether it has changed a row. If so, `Leftover.OnlyForRecovery` closes both ways by which a leftover's rows enter a sound replica: it is no
copy for a partial snapshot, and no merge in place takes it. Both then replace its rows. The fold asserts that the stored version is older than the addition.

We weighed keeping the guessed versions out of the rows, in the leftover's note, until a recovery wants them. That needs a new form of the note, which 0.1.0 would
misread after a roll back. We also weighed cutting the leftover at its first guessed key, which would make more ranges in a recovery. Neither was built.

**Other ways to apply a record twice,** all read:

| Way | Why it is safe |
| --- | --- |
| A crash after rows were flushed beyond the saved state, or a snapshot that breaks off | Those versions are of committed entries. A leader applies its whole log before it folds anything. |
| A merge that carries its rows, or a whole snapshot, over a leftover | Both remove whatever they lack. |
| A merge in place over a frozen leftover whose log goes on | It now goes through the same rule. |
| A merge of a range that has an outcome with one that still has the record | `Inherit` declines it. |
| A prepare that arrives again after its outcome was dropped | The outcome GC threshold refuses it. |
| An unsafe recovery over rows that a broken snapshot brought | `dropOvertakenWrites`. |

**Why the seeds missed it.** Most runs have five nodes, where all ranges have a majority or none has. In larger ones no fault lasted over 7 s, and all ended together.
So no record stayed open in a range that went on to cut its log and split. The episode `partial-outage` grows the cluster to ten nodes, takes the majority from some ranges
amid a burst of transfers, writes to and splits the others, and brings the absent nodes back one at a time. Three seeds of 32 end with it.

| Build | Seeds | Failed |
| --- | --- | --- |
| No fix and no assertion, every episode `partial-outage` | 100 | 10: five by the row cache's check, and five by the history |
| No fix, with the assertion, CI's ordinary seeds | 200 | 2 |
| The fix, every episode `partial-outage` | 400 | 0 |

**Tests.** `TestNoSnapshotAndNoMergeBuildsOnRowsThatALogOnlyGuesses` and `TestRecordsStayOpenThroughAPartialOutage`. Both fail without the fix. The second keeps records open past
the retention of versions, through rebuilds and merges, and under a reader of changes.

**Cost.** If a range splits while a node is away, and that node's log ended in a commit to the new half's keys, the half is sent whole and not in part. That was not measured.
