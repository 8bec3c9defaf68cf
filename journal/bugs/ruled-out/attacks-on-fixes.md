# Ruled out by attacks on the fixes

These ran in scratch drivers, unless a test is named.

- **Mixed SQL is not serializable beside schema changes and faults.** Clients sent random transactions: whole, prepared
  and interactive, with triggers, cursors, savepoints, stale reads, migrations and online builds. Each history was replayed
  on PostgreSQL 15 in the change feed's order, and every answer, error and final row compared. 36 runs on one to five
  nodes had 98,000 commits, and twelve of the runs had faults. No difference was traced to the database. Seven runs had
  mistakes of the driver's, or of PostgreSQL's cached plans. In five more the driver did not find the order inside a group,
  so some of their answers stayed unconfirmed.
- **A transaction commits on an old schema or privilege** ([A7](../a7-schema-changes-wait.md)). 124 migrations replaced
  functions, a view, a policy, a default and grants, beside procedures that commit, COPY, bound portals and held cursors.
  One of the two runs had faults. None of 346,000 rows showed two versions. Over 500 seeds with
  faults of up to 40 s passed too.
- **Two holders of an advisory lock both commit, or a sequence repeats a value.** Neither happened in eight runs, four
  of them with faults, beside `setval`, `RESTART` and rollbacks. [Two ways for `setval`](../new-setval-made-twice.md)
  were found by reading.
- **An online change leaves a wrong index or constraint** when other schema changes and open transactions come between its
  steps. 1,500 random stories left none.
- **Three regions cannot serve after a long history of outages** ([K18](../k18-time-stops-with-three-regions-up.md)).
  They could in all of 224 seeds.
- **A sorted backlog loses or repeats changes** ([K30](../k30-backlog-in-its-square.md)). Three consumers read 232,000
  rows, over 19 connections, and each got every version once and in order.
- **A session's advisory lock ends with `version_retention`.** It does not. A transaction's does, with `72000` at the commit,
  as for any transaction of that age.
- **A follower keeps deleted rows** ([R12](../r12-restart-forgets-garbage.md)) if it comes back by the log, by a snapshot,
  or after a split. It does not: `TestAFollowerCollectsWhatWasDeletedHoweverItCameBack` in `sim`.

## A secure cluster, as a stranger and as an ordinary role

Three and five processes with TLS on one machine, attacked by someone who had written none of the defences. It found
[old rows judged by the present](../new-past-judged-by-the-present.md), [old catalogs that fill a
node](../new-old-catalogs-fill-a-node.md), [gaps in the heap](../new-gaps-in-the-heap-pass-ulimit.md),
[an ignored limit](../new-limit-of-a-service-is-ignored.md), [TRUNCATE's
entries](../new-truncate-in-the-audit-log.md) and [unbounded changes of a password](../new-role-floods-audit-log.md).
These held:

- **A stranger gets in.** Each call of the nodes' port and each page was tried with no certificate, a role's, and another
  authority's. 10,000 connections with junk on the three ports failed no login and no payment.
- **A hidden row changes an answer.** 26,000 random statements ran in two databases that differed only in hidden rows,
  under policies, barriers and definers. Every result, error and notice was the same. Without the barriers 13 of 1,000
  differed. No system view showed a hidden key or another role's statement.
- **A write escapes the audit log,** by 45 routes: partitions, cascades, triggers, cursors, COPY, old plans and groups.
- **A role holds up its own REVOKE.** Without a `SECURITY DEFINER` routine that truncates, it waited under 0.1 s. With
  one, 29 s at most: [15 s for a lock inside the routine, and 15 s after it](../s11-role-holds-catalog-lock.md).
- **A slot gives what came before it,** or goes on after `NOREPLICATION`.
- **A role kills a node** with `--memory 1920MiB` under `ulimit -d` of 2,560 MiB, in 20 other ways, with up to 6,000
  connections. Resident memory stayed under 1,600 MiB. No payment failed for memory. Some were refused with `53000`
  beside 900 readers of a row of 3 MB, and beside 1,500 writers. All nodes shared three busy cores.

## The fixes since 6d63ac8e

Most were attacked by someone who had not written them. Those that were not are named at the end.

**What broke.** All of these were then mended. One more is under the last attack, below.

- [Mixed records](../new-unlike-records.md) were refused for their names alone. The first mending of that let PL/pgSQL read
  the wrong field.
- A [retyped CHECK](../new-retyping-changed-checks-and-indexes.md) no longer matched a partition's, and a table's CHECK counted
  as part of [an atomic body](../new-atomic-bodies-were-bound-again.md).
- [Ids under a lock](../new-additions-that-draw-deadlock.md) made transfers deadlock. One case is left.
- [`FOR SHARE NOWAIT`](../new-for-share-took-no-lock.md) failed beside a mere sharer.
- Siblings had been missed: [hidden writes](../new-hidden-writes-were-condensed-away.md), [a survivor's old
  rows](../new-recover-drops-rows-of-a-survivor.md), [a range that awaits time](../new-range-awaits-time-for-ever.md), an owned
  sequence's schema, an aggregate's built-in function, and the text `now` in JSON under a read of the past.

**What held.**

- **SQL.** About 650 statements ran on PostgreSQL 15, on 6d63ac8e and on the new build. PostgreSQL's regression scripts ran on
  both builds, and dumps were loaded into both systems. The new build gave no new wrong answer.
- **Condensed reads.** A build that condenses at every operation passed 17,800 generated statements and 60 seeds, and
  answered every script on a node as the ordinary build does.
- **Row locks.** 53 schedules of three sessions ran beside PostgreSQL. On three processes, with some killed, a poller missed
  none of 28,000 ids that sharers drew. 4,700 transfers in one order had no `40P01`, and no id out of order.
- **Leftover rows.** In 1,100 seeds none overlapped a range's keys or stayed for good. In 1,800 disasters no survivor's old
  row was lost.
- **A large commit on one slow disk** failed nothing. Another range's worst wait was 3.4 s, and 2 s without the fix.
- **Lossy links.** In 14 stories of 16 seeds each, one-way breaks healed within 7 s. With loss on all links there were up to a tenth fewer
  commits than before. When all links broke at once, the worst wait rose from 2.7 to 4.8 s.
- **Resent reads.** Replies came up to 7 s late beside splits and moves, in 200 seeds. Only 51 reads were resent with their ID.
- **Shared catalogs.** 445 schema changes, half of them rolled back, ran beside 10,000 reads, under the race detector. No
  reader saw one that had not committed.
- **Leavers.** Ten decommissions and removals of regions, down to three, two and one nodes, ended within about 20 s. One was beside a
  dead node, and the three that remained then outlived each one of them. Two more were refused for a lack of majorities.
- **`txid_current`** rose through two restores in a row. The change feed missed no row of PostgreSQL's in 24 histories of
  changing publications.

**What they cost, and was left.**

- `ADD COLUMN` fails with `0A000` if an atomic body has `RETURNING *` of the table, or if the new name would hide a parameter.
- A writer that has skipped a row with `FOR SHARE SKIP LOCKED` gets `40001` if that row then changes. That has [since been mended](../new-for-share-took-no-lock.md).
- A domain that is not to have its base's default shows the text `NULL` as its own.
- An empty `REGIONFAST_ENCRYPTION_KEY` counted as unset, although the empty flag was refused. That is
  [mended](../new-empty-arguments.md).

**A last, short attack** gave each of fifteen fixes one or two cases, by someone who had written none of them.

- **One broke: 02534b36,** which stops [a second cluster](../new-second-init-on-an-emptied-node.md). Three nodes were founded anew
  on purpose, and a fourth address in `--join` came back with its old folder. On 6d63ac8e that node exits; with the fix it stays.
  When the three were then stopped, and started 4 s apart, each exited as a second cluster. With the old node stopped, they
  started and had their row. The check at a start did not count who answers, as the later one does.
  That is [mended](../new-forgotten-folder-stops-a-new-cluster.md).
- **Two copies of a folder** (49f3fcf9), on three processes. 24 restarts beside a frozen peer, four changes of address and a swap
  of two shut nobody out. Of two running copies exactly one exited, six times in six, and none of 736 commits was lost. But
  in one of the three trials beside a healthy node, it was that node which exited, and not the stray copy. It could be started again.
- **Five stories passed 220 seeds each.** None was checked to fail without its fix.
  - A stand-in was hidden beside an old disk, under load (5fe63906).
  - Two full nodes went back to copies from before a commit, while the leader was down (e497887c).
  - Crashes cut slow snapshots short beside splits and merges, with no budget for the log (27b3e0af, 1c462b97).
  - A busy first range was rebuilt through a reboot (9386a25f, 1c462b97).
  - Forty idle ranges spread to new regions through a reboot (3269b492).
- **Hidden writes** (99e6fe94). Eight kinds of write beside a STABLE reader of 40 MB, with and without a rollback to a
  savepoint, gave PostgreSQL's answers and rows.
- **Locks,** on three processes with no faults. 320 additions to twenty rows under a CHECK, each with an id, had no `40P01` and
  the right sums (739f37ff). 900 postings had their times in order (14c27d62). Of 35 who each held a row for 1.2 s, 18 committed
  and 17 got `53000`, all within 22 s (25a8ee90).
- **Backups.** `--at latest` met eleven kinds of damage (565bdf12). It refused or restored the latest rows, except that a last
  backup whose manifest is deleted looks unfinished, and is passed over. It is now
  [named](../new-latest-passes-over-damaged-backup.md). A listing that stalled in the middle of its answer failed after 60 s (4bb553dc).
- **Certificates** (46086844). A renewal by root under `umask 077` kept a link, an owner and a mode.

**Not attacked, or not enough.**

- Only read, or only its own test was run: be0d9c1e, since no control group could be made.
- At first only read by a second person, and run on the case that showed the bug: the fixes for [a forgotten
  folder](../new-forgotten-folder-stops-a-new-cluster.md) and for [a removed node](../new-removed-node-stays-live.md).
  Later attacks on forgotten folders and on nodes that leave are below.
- Covered by fault runs that were not aimed at them: e98fe3df, 39622167 and 14cc3565 in `verify`.
- No case reached 1c462b97's bound of 32 MB, or a slow upload under 4bb553dc. The five stories ran only in the simulator.
- The stalled merge of a045f3e1 was never reached on real processes.

## The fixes since b3e511a5, and five from before it

These ran on real processes, one to five of them, unless seeds are named.

**What broke.** All of these were then mended.

- A role's [changes of its password](../new-role-floods-audit-log.md) still filled the audit log, through unused parameters.
- Ordinary INSERTs killed a node [under `ulimit -v`](../new-reserved-addresses-pass-ulimit.md), and [regular
  expressions](../new-cached-patterns-fill-a-node.md) killed a small one.
- After an upgrade, [collations](../new-cases-under-the-c-collation.md) changed the results of a function under an index.
- [LOCK TABLE](../new-lock-table-let-inserts-pass.md) missed writers under `ONLY` and `ROW EXCLUSIVE`, refused its own inserts
  after a savepoint, and ran others into their timeouts when it had already ended.

**What held.**

- **A node that leaves** (aa0ce248, c10723cc). In four decommissions with TLS, three of them beside frozen or killed nodes, the
  leaver's locks were free within 2 s of its end. Those that remained outlived each one of them. No run reached the wait of 30 s.
- **A role with no privileges** saw no secret in 103 system views. Its 150 refused commands made 60 lines of log (a296a49e), and
  4,500 strangers' connections made 10 KB.
- **A million rows** went in six times running under `ulimit -d` with 3.2 GiB of room (c387fe52). With 2.7 GiB, one of three got `53200`.
- **LOCK TABLE.** Pollers missed none of over 150,000 ids, beside kills, pauses, cancels and timeouts. A locker whose lock was lost
  got `40001` five times in five. Before ffffad7a it missed an id four times in four.
- **Sharers.** A slow locker committed no lower id behind a sharer in ten tries, and did in all ten at b3e511a5. 500 schedules with
  `FOR SHARE SKIP LOCKED` gave PostgreSQL's answers.
- **Executors** were stopped in turn under 90 clients of one row. None of 97,000 commits was lost or doubled. The queue never neared 20 s.
- **Leftovers.** A node that was killed nine times while it caught up, beside splits, merges and deletions, ended with the right rows
  in three runs of three. 9,000 seeds passed, 4,000 of them after the fix for a stalled leader.
- **Older folders,** plain and encrypted, came through 25 kills during their first start. The older build then refused them untouched.
- **SQL.** About 35,000 random expressions ran beside PostgreSQL. What differed was rare: the collation of a field of an
  anonymous row, a titlecase letter in `[[:lower:]]`, and `DDD` in a picture with `J` or with no year. Of 600 more, over
  `date_trunc` in 23 zones and `ntile` of NULLs, 88 were refused with `0A000` and the rest had PostgreSQL's answer.

**The last six fixes** each had a short attack by someone who had not written them. None broke.

- **[Large requests](../new-large-request-dropped-in-silence.md)** (63ed1c0d). Three nodes were paused for 5 to 15 s, one or two at a
  time, beside commits of 1.3 MB, and updates and reads of 12,000 keys. In three runs none of 1,204 acknowledged commits was lost or
  doubled, no refused one had an effect, and no statement took over 16 s. A fourth run was void, as the driver's shell ended a paused node.
  - No large request waited 4 s there. So one of the three runs, and 200 seeds, had a build that turns away at every tick half of the
    requests that wait for anything but a lock, whatever their size. It did so 22 times in that run and thousands of times in the seeds, which passed.
  - Only read: which waiting request gives way. A page of 4,096 short keys is under 64 KiB, and so was still dropped in silence.
    That has been mended since.
- **A seed that is opening** (57532164). Three nodes that had been founded anew were started twelve times beside a
  forgotten folder, two of them within about 0.1 s of it. None exited.
  The run does not show whether a probe met the folder while it was opening.
- **Changes of a password** (f32ee0d5). Huge parameters and a long comment ran into `53000`, and a loop in `DO` into `42501`.
  60,000 NULL parameters count for nothing, and take no room in the stored entry either.
- **`ulimit -v`** (71000e81). Four sessions inserted 50,000 rows at a time for 6 to 15 s, under 1,500, 2,048, 2,560 and 3,840 MiB.
  No node died. Under the first limit all those INSERTs got `53200`, under the second 18 of 28, and under the others none.
- **Patterns** (4f9c53d1, a74aac1b). 600 random anchored patterns gave PostgreSQL's answers. Nine statements went through 600 large
  patterns each, with no `53200`. When 100 sessions compiled a huge one at once under `ulimit -d` of 768 MiB, all were refused and the node lived.

**[The rest of a lease that comes back](../new-two-survivors-relieve-each-other.md)** (3e3d45ff) was attacked in the simulator by someone
who had not written it. A home was killed, and the nearest survivor was relieved of its leases, given them back, and seen to keep them.
Each case then ran under 30 seeds.

- The leases left within 0.4 s of a drain or a full disk, 1.2 s of a decommission, 1.6 s of the home's restart and 0.7 s of a new home.
  Those handovers are decided before the rest is looked at.
- Left alone, a range with no writes still had its lease there after 75 s in seed 2, which ended that case. Nothing ticked a range when
  its rest ended. That cost only an even spread, and has been mended.

**Four fixes of online changes** were each attacked by someone who had not written them. The first broke.

- **[A migration's expressions](../new-writers-misread-a-migrations-expression.md)** (4e6a0d52). Of 23 migrations beside a writer,
  eight left wrong entries, by way of row types, a view, a domain's CHECK and a quoted name; that has been mended.
  Functions that were replaced, renamed or altered and then called directly held, as did another `search_path`. The exception is a function
  whose body is a string with unqualified names: it follows each caller's path, with or without a migration, as it does in PostgreSQL 15.
  There too, with a body in SQL or in PL/pgSQL, a row that was inserted under another path was found by a scan, and not through the index.
- **A backup beside a pending index** (df5e37df). On three nodes, 13 backups finished beside a writer and 16 index builds, half of them in migrations.
  Two were restored, with valid indexes and counts that agreed. A backup failed, as documented, when a pending index was rolled back, or committed and dropped.
- **The start of a slot** (0c7a6c65). `pg_recvlogical` made 38 slots, each streamed from another node. Each gave the row written just
  after its creation, and not the one just before. No node failed meanwhile.
- **Taking over an unfinished index** (71a6a11c). A node was killed amid three builds, and CREATE INDEX was sent to another. The same
  statement left one valid index, named or not. One with another `INCLUDE` list got its own, and the first was finished too.

**[The error of a declined addition](../new-error-of-a-declined-change.md)** (24a6d207) met 1,500 random sets of CHECKs, rows and updates or
upserts, on one node of the SQL layer. In 2,919 cases the statement failed, another transaction changed the row, and the first went on from a
savepoint. Both committed in 603 of them, and each time the error was that of the serial order.

## The other fixes since 415a7ea9

These were attacked by someone who had not written them, on one to four real processes unless seeds are named. Some runs had links of
up to 40 ms each way. The tests of 51 fixes were also run with the fix taken out, and failed. Those of two more then
did not build (9f8c200c) or start (1ea7d7a6).

**What broke.** All of these were then mended.

- A first form of [the lock on every writer](../new-lock-table-let-writers-pass.md) let one locked partition stop all writes through its parent.
- [A view's text](../new-dumped-views-differ.md) read a query of `WITH` in place of the table of that name.
- [A migration's index](../new-writers-misread-a-migrations-expression.md) got wrong entries through the row type of an altered table.
  The first mending of that missed a change of a column's precision.
- [`init`](../new-second-init-on-an-emptied-node.md) still founded a second cluster if the emptied folder was now named by another path than its
  symbolic link, or if repeats in `--join` made the silent addresses less than half. a796f509 mends both.

**What held.** Where a run could show the old bug, the older build's figure is given too.

- **LOCK TABLE.** 66 ways of writing or altering a table and 37 schedules ran beside PostgreSQL. No holder that committed saw a write get in during eight
  runs under load, six of them with kills and pauses. At 415a7ea9 that happened 11 times in one run. Row locks outlived 51 of 51 splits, moves and merges.
- **Declined additions.** 10,000 schedules of two transactions, over added columns and CHECKs, gave PostgreSQL's serial answers. At 415a7ea9, 53 of
  one run's 5,460 did not. A hot row with overdrafts took as many writes as before, or a fifth fewer under a `NOT VALID` check.
- **TRUNCATE amid an index build** left a right index 85 times in 85, where 15 of 88 had been wrong.
- **A late cancellation.** Under short timeouts, a stop and a cut, 10 of 8,875 updates got `40003`, where 3,199 of 9,476 had. The sums were right.
- **COPY** gave PostgreSQL's replies and rows for 1,300 orders of messages, of which 989 had before.
- **A slow commit** over links of 300 KB/s, with a pause and two cuts, failed nothing. A reader of its other row waited up to 5.7 s, and 15.9 s before.
- **Slots.** For 21 slots made under load, the exported snapshot and the stream added up to the table.
- **Collection,** with the retention lowered to 5 s and followers away for 22 s, delayed no write by over 0.1 s. The three nodes then gave the same rows.
- **SQL.** Over 100,000 generated dates, pictures, patterns and assignments, and about 250 statements on routines, triggers, windows, views and
  privileges, ran on PostgreSQL 15 and both builds. The new build gave no new wrong answer to what PostgreSQL accepts, but for that view's text. It refuses a few
  forms with `0A000` that had been right, such as `TH` for NaN.
- **5,700 seeds** passed, on seven builds: 2,200 with laggards, 1,500 with hot rows, 1,300 disasters and 700 wipes.
- **Backups, the archive and the feed** met kills, pauses, emptied nodes and restarts of all four nodes, beside rewrites, truncations, index builds
  and merges. Six of the seven runs had the retention lowered to 10 s. Each feed matched its tables, and all 98 restores matched the feed at their moments.

**What was seen, and left.**

- Three `init`s at the same instant on three nodes can all fail; one must be repeated. That is how they keep from founding two clusters,
  and `TestAtMostOneOfManyInitsSucceeds` allows it.
- An archiver that is restarted before its position has first moved [warns of a gap](../new-archiver-warns-of-no-gap.md), although there is none.
- `'04:05:06 1.5 days'::interval` keeps the half day, which PostgreSQL 15 drops.

**Not attacked, or not enough.**

- Only read, and covered by seeds that were not aimed at them: the fixes of snapshots (d085108b, 107fa119), of a lease's rest (c006f110),
  of `recover` (5419afb5), of full pages (249eae12) and of locks beyond the lease (510c26de, a9092f02). Others' attacks are in
  [replicas](replicas.md) and [transactions](transactions.md).
- The runs aimed at 8f767c0c, 5f791ec6, 77ca1439 and 18a92e47 show no harm, but none is known to have reached the case that was mended.

**The last three fixes** then each had a short attack by someone else, and held.

- **65f0a550.** Nine more migrations changed a length or a precision that an index reached: through arrays, `%TYPE`, `%ROWTYPE` and a view.
  Six closed the table, and three were refused with `0A000`.
- **44027caa.** A node was cut off with commits open, and drained. Two drains at once shared one try. After the cut a repeat succeeded, and so
  did a SIGTERM; during it a SIGTERM took 3 s. At 415a7ea9 every repeat failed.
- **a796f509,** which mends the first two faults of `init` above. It was refused under three names for the emptied folder, with repeats in
  `--join`. With all three nodes emptied and running, it founded a cluster.
