# Backups from a store that forgets after five minutes

**Problem.** Old versions and deletion markers are collected after five minutes. A backup may take hours, and an incremental one
comes a day after its parent.

| For an incremental backup | Reads | Cost between backups | Wrong if |
| --- | --- | --- | --- |
| Ask ranges for versions newer than the parent | what changed | a day of versions, on rows that change thousands of times a second | a marker was collected |
| Keep only deletion markers until the next backup | all keys | a promise that every node, snapshot and restart must keep | one of them does not; or a table is discarded, which leaves no markers |
| Read everything, and compare with the parent's files | everything, and the parent | none | never |

These were reasoned, not measured.

**The choice.** The last. It saves space and no time. Revisit when a full read takes longer than the time between backups.

A running backup holds its timestamp by a row that it renews and that every node polls. Nothing rests on that: a range refuses a read
below what it may have collected. A restarted node does not know how far it had collected and assumes the worst, so it can fail a
long backup; keeping that timestamp on disk would cure it. Rows pass through the command, so that a folder need not be shared and nodes
need no credentials. That bounds a backup by one machine's link, far short of what 30 TB needs.

**Wrong guesses.** A read at a timestamp is not enough: DROP discards a span with all its versions, and an older read then finds nothing
and no error. So a backup ends by comparing the catalog with that of its own moment. And a restore that writes the catalog last is not
enough: a table made in the meantime would get a restored table's keys, so schema changes are refused until it is done.

**What gocloud.dev costs.** Its S3 driver brings 99 packages of Amazon's, 64 of gRPC and 40 of OpenTelemetry. Compiling them took
60 s of CPU, once, on a busy machine. The binary went from 50 to 75 MB, all of backup's code and a few other commits included.

**The hold, tried.** On one node whose rows were all overwritten five times, a backup slowed to 6 min 35 s restored to the rows of its
first moment. Beside it, a node without a backup refused a transaction of 6 min 10 s as too old, and one with `version_retention = '1h'` did not.
