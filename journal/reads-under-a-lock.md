# What a statement sees under a lock

**The problem.** An application takes a lock so that it can then read what the last holder wrote. That holder may leave no version of the locked row, so nothing moves our snapshot.
The [first fix](bugs/5e2a1ea6/l2-poller-keeps-an-old-snapshot.md) moved it before a read, but had five ways out: a transaction that had written, a read outside `Txn.Statement`, the seventeenth lock, a shared lock,
and an answer that came from the transaction's own buffer. Testers found three of those ([UA13](bugs/94960018/ua13-for-share-returns-an-old-row.md), [UA14](bugs/94960018/ua14-reads-under-a-lock-miss-its-last-holder.md),
[UA15](bugs/94960018/ua15-cursor-under-a-lock-skips-an-event.md)). All such histories are serializable, so no checker of histories saw them.

**The wrong guess** was that a commit makes up for a skipped move. It does for the database, but the client has acted on the answer by then, or rolls back because of it.

| Option | Why not, or what it costs |
| --- | --- |
| Always move before a read | A move checks all the reads so far, so a loop of n locks and n reads checks n²/2 rows. A sharer of a busy row could read nothing more, since additions pass it. It misses the buffer's answers too. |
| Never move, and check each new read | The work is linear, but every read under a lock takes two trips. |
| Read at a later time, and check the earlier reads in the same trip | It saves the trip. But each way of reading would have to take its rows back if the check failed. |
| **Note every doubtful answer, and move only to spare errors** | One more trip for a read that follows both an earlier read and a lock. |

These were weighed by argument, and only the last was built.

**The choice** (`kv/txn/afterlock.go`). All answers pass one of two functions. One that is older than a lock of an earlier statement is *in doubt*, and `Validate` does not succeed until a leaseholder has confirmed it.
Nothing reaches a client without `Validate` or a commit, so a new way of reading cannot miss the rule. At worst it gets a needless `40001`.
The snapshot still moves first, for 16 times and then for as long as the transaction has at most 256 reads. Beyond that a statement checks its own answers as it ends, and starts again if one is outdated.

The lock of a key that is being inserted, and the check of a foreign key, do not count. An earlier holder that has committed has left a version of such a key, which moves the snapshot anyway. So an ORM's inserts gain no trip.

**What is left.** A lazy cursor cannot start again. So beyond both limits it gets `40001` for a row that the last holder has added, where a SELECT would show that row.

**What the fixes of locks cost together.** Each figure is of one run on a busy machine, with no distance between nodes.

| | Before | After |
| --- | --- | --- |
| A DO block that locks a row and reads another, 10,000 and 40,000 times, s | 0.51 and 2.2 | 0.77 and 3.3 |
| One that updates a row and sums two others, in a transaction block, s | 1.6 and 6.0 | 2.2 and 8.3 |
| `bench ledger --function --rate 100` on five nodes, p50 and p99, ms | 10.8 and 63 | 10.1 and 64 |

**Seeds.** `TestSeeds` passed 1271002417, 1,000 from 1406600000, and 200 with hot rows from 1406700000. Of 1,200 seeds with batch jobs from 1406800000, two failed: 1406800021 and 1406800950.
In each a region is lost while jobs hold a range through pauses of almost 6 s, so that it takes no write within 10 s. 94960018 passes those 1,200, but fails 1406810547 and 1406810752 with the same message.
