# Attacks on the speed work after 4d8c395d

Someone who had written none of this code read it, and then ran scratch drivers on real nodes, with PostgreSQL 15 as the oracle.
The builds were those from e28ae0cd to 145c9992, so not every driver ran on the last one.

## What was found

- [A long scan lost groups.](../new-task-lost-groups.md)
- [A merge lost rows at a failed read,](../new-merge-lost-rows-at-a-failed-read.md) in two ways.
- [A late exact record broke the order of commits.](../new-late-exact-record.md)
- [A woken node missed a schema change.](../new-woken-node-passed-a-notice.md)
- [A NULL did not guard the next condition.](../new-null-did-not-guard.md)

## What held

| Part | Attack | Size |
| --- | --- | --- |
| Fences and commits at a snapshot | Five regions, with kills, pauses, cuts, wiped disks, splits and moves. Each fresh, stale or past read had to agree with the place of each job among the payments. Two runs also compared the feed and two restores. | 6 runs, 49,000 payments, 530 copies and closings |
| Their shapes | INSERT, upsert, MERGE, UPDATE and DELETE beside writers, with keys, cascades and partitions | About 300 statements |
| Merges that drop versions | Three of those runs, built with 25 s of history and tables of 512 KiB | |
| The store's other work | One failed open, failed read or flipped bit, at each use of a table by ten operations. This ran after the fix of the merge. | 1,700 faults |
| Read leases, foreseen rows, ceilings and open notices | A fee that four kinds of change replaced, parents that were deleted, functions replaced in a row, and a poller of serial ids, with up to two regions failing in three of the runs. No clock was stopped. | 4 runs, 65,000 payments |
| Short numerics | Values around 18 digits in expressions, casts, keys, sums, joins and windows | 11,000 statements |
| Sorts, windows, DISTINCT, joins and subqueries | 90,000 rows of awkward values, with three kinds of key, on one node and on six | 500 reports after the first fix |
| Loads | INSERT ... SELECT, COPY, CREATE TABLE AS, REFRESH and TRUNCATE among savepoints, then a kill and two restores. Most used a build with tiny thresholds. | 320 tables |
| Work ahead of the turn, and joint commits | One writer that would break the index or constraint: open, prepared or racing | 150 cases, and 960 parallel changes |
| A subscription's parts | Eight kinds of reader, and a kill in the middle | One transaction of 480 MB |
| The poller and reused transactions | 24 roles with the same statement names, slow readers, resets, cancels and timeouts. Sockets moved several times a second, under the race detector. | 1,275 sessions |
| The log of slow statements, and metrics | Seven forms of statement with a password, simple and prepared | |
| Upgrades | The folders and archives of 85308f66 and a1363c0 | |

The feed's forks and the signatures of clones were only read.

## Seen and left

- A subquery for each of 50,000 rows or more, with ORDER BY, an ordered aggregate or in LATERAL, often took over 8 s on a crowded
  machine. PostgreSQL answered those in time. Their answers were compared on 3,000 rows.
- A schema change succeeds where PostgreSQL fails for a deferred check that is pending.
- A backup fails with "file already exists" if the archiver takes one at the same moment.

## Existing tests that changed

- 02ac2e19 replaced a file by one of the same name, and so deleted three tests of imports. They are back, and pass. A lint now
  notices when the test of a safety rule is gone.
- The story for "a poll checks its own instant" missed that bug in 60 seeds with the clock of 8e19d981. With that of c61c4e2b, each
  of 15 runs of four seeds caught it, so it is planted there again. Which line had hidden it was not traced.
- The simulator now excuses a stale read under a gateway's read lease, after a stop of over 300 ms. That is what
  docs/guarantees.md says, and shorter stops are checked as before. But the exception is wider than it was, since such a gateway
  used to ask the leaseholder.
- No other test has become less strict.
