# Fresh seeds from 0.1.0 on

`TestSeeds` ran the seeds from 1271000000 on, in batches of 2,500. Each batch had the newest code of its time: first 0.1.0, and then 5f8581c6, 71bf4678, 12f51ec3 and a2d6dd99.
A batch took about 35 minutes of CPU. When this was written, 70,000 had run, and one had failed.

**Seed 1271002417** failed the rule that a transaction's first plain reads are of one state, even if its client never gets them. A whole transaction had lost a race on a row, so its next run
[locked that row before it read it](../joint-locks.md). Its gateway then stood still for 2.4 s, and lost the lock. It woke, read a second row at a later snapshot, and was refused at its commit. Its client was shown neither row.

We first took that for a wrong answer. But a lock that is lost can always give such a mixture, which is why every result is validated before a client gets it. There were three ways out.

| Option | Cost |
| --- | --- |
| Read the locked row again at the snapshot | One more trip, with the hot row locked, in the very runs that already wait longest. |
| Take the lock's timestamp as the snapshot | The other rows are then read further in the past, and lose more races. A later explicit lock would need the snapshot moved again. |
| **Have the checker treat that read as a lock** (a548c9fc) | It no longer demands that such a read fits the others while all are kept back. |

The first two were weighed by argument, and not built. [Another reader checked the third](../second-reading-of-tests.md#from-86ef11f6-to-ca711953).

That choice was wrong, and has been undone: see [DA10](../bugs/94960018/da10-run-acts-on-two-states.md).
