# A recorded check of the fixes of 5e2a1ea6

An independent test ran the unchanged program under faults, and recorded each client's requests, answers and times. It extends
[the earlier check](2027-01-09-recorded-check-of-5e2a1ea6.md) with pollers, queues, batch jobs, deletions of keys, views, the audit log and restores.
The checker caught all 12 errors that were planted in the record of run 5.

In 92,477 tries it found no lost commit, no second payment and no wrong read. Separate scripts showed [five bugs](../bugs/5e2a1ea6/test-of-the-core.md), which are all stalls or jobs that never commit.

## The runs

Runs 1 to 6 are of 47fc9ed4, and the others of 4e21b13d. Round trips were 30 to 150 ms, and two or more clusters shared four cores.
Lossy links are resets, delays and stalls in a TCP relay. Slow links carried 0.4 or 1 MB/s on each connection.

| Run | Nodes | Load | Faults | Tries |
| --- | --- | --- | --- | --- |
| 1 | 5 | That of the earlier check | Short faults and lossy links | 3,841 |
| 2 | 5 | Mixed | None | 6,560 |
| 3 | 5 | Serial ids on hot rows, and pollers | Seven losses and returns of a region | 10,553 |
| 4 | 5 | Jobs, loads, reports and queues | Short faults | 4,165 |
| 5 | 5 | Mixed | Three pauses, of up to 200 s | 21,154 |
| 6 | 5 | Mixed, with commits of up to 6 MB | Short faults and slow links | 4,647 |
| 7 | 5 | Mixed | Short faults, lossy links, timeouts and cancellations | 7,626 |
| 8 | 10 | Serial ids on hot rows, pollers and queues | Twelve losses of a region, on lossy links | 9,618 |
| 9 | 10 | Mixed | Joins, drains, decommissions and emptied disks | 10,110 |
| 10 | 5 | Pollers | Short faults | 5,514 |
| 11 | 10 | As in run 8 | Eleven pauses of a region, on lossy links | 8,689 |

In run 8, two nodes died while they were paused, and logged nothing. The shell that had started the test ended during that pause.
A separate try showed that this kills a paused node with SIGHUP. Run 11 repeated the pauses without that, and no node exited.

## The verdicts

The numbers are those of the review of 5e2a1ea6. Of its 252 promises, 7 were broken, 84 kept and 161 unchecked. The verdicts are model-labelled.
A promise is kept only as far as its last column says, and that clears no known bug. The scripts of TJ1, TJ3, TJ4 and TJ5 pass at 2ec3be04.

| ID | Promise | Verdict | By |
| --- | --- | --- | --- |
| D16 | With no fault, a retry can win a conflict | broken | TJ1, TJ2, TJ5 |
| D45 | Notifications come in the order of commits | broken | The known F4, in run 7 |
| D96 | A whole job finishes on a busy table | broken | TJ1, TJ2, TJ5 |
| D117 | Hot rows commit in groups within 350 ms | broken | TJ4 |
| D128 | `LOCK TABLE` keeps writers out | broken | TJ1. It held for pollers of ordinary tables. |
| D132 | Additions go on commuting before `nextval` | broken | TJ3 |
| D207 | A NOTIFY commits in the same round | broken | TJ3, TJ4 |
| B1 | Commits are kept | kept | All runs |
| B2 | Strict serializability | kept | All runs |
| B3 | Writes resume within 10 s | kept | Five probed rows; the longest gap was 9.3 s, on lossy links |
| B4 | No read is stale beyond its bound | kept | All runs |
| B5 | Doubt is reported, and a key pays once | kept | All runs with transfers |
| B7 | A paused or cut-off node serves nothing stale | kept | Clocks did not stop |
| B9 | One database, with no operator | kept | All runs |
| B11 | Replicas and leases move by themselves | kept | Runs with faults |
| D1 | Other errors mean no commit | kept | All runs |
| D2 | A used key is reported truly | kept | Runs with retries |
| D3 | Keys stay until deleted | kept | Beside deletions of other keys |
| D4 | Every level is serializable | kept | The default level, and `SHOW` under another |
| D5 | A failed transaction saw one state | kept | All runs |
| D7 | Additions are as if serial | kept | With RETURNING and upserts |
| D8 | Speculation shows nothing outdated | kept | Results and errors |
| D9 | Groups are as if serial | kept | Results only |
| D11 | Transactions are atomic | kept | With savepoints, and commits of 6 MB |
| D12 | Indexes agree with tables | kept | Reads, and the final tables |
| D13 | Constraints hold | kept | Unique keys and CHECKs |
| D14 | Placement changes no answer | kept | Splits, merges, homes and groups |
| D15 | Partitions work | kept | Inserts and sums, by hash |
| D17 | A stale read has one snapshot | kept | The snapshot only |
| D20 | Routines run in their caller's transaction | kept | Functions, triggers and one EXCEPTION block |
| D21 | Timeouts and cancellations work | kept | Outcomes in run 7, not their speed |
| D23 | Migrations are atomic | kept | Runs with the mixed load |
| D24 | The schema is of the transaction's time | kept | One function and one grant |
| D25 | An index that is built online is true | kept | Indexes only |
| D27 | A failed schema change leaves nothing | kept | No invalid index at the end |
| D32 | Rewrites keep every row | kept | Changes of type and of group |
| D34 | Advisory locks are exclusive | kept | No lost update |
| D35 | A lost row lock fails its holder | kept | No lost update |
| D37 | `SKIP LOCKED` gives a job to one worker | kept | Four kinds of claim |
| D38 | A sequence's values are unique | kept | Without `setval` |
| D39 | The feed has whole transactions in order | kept | All runs |
| D40 | A consumer that reconnects misses nothing | kept | Runs with faults |
| D46 | No notification is silently lost | kept | Not its limits |
| D47 | A backup is of one moment | kept | Rows only, as the archive's base |
| D49 | `backup verify` and restores | kept | Sound files only |
| D51 | The archiver outlasts its node | kept | Run 7; not its lag |
| D52 | `restore --at` gives a real state | kept | Six restores equalled the feed at their LSNs |
| D54 | Reads of the past | kept | Answers only |
| D55 | An LSN is exact | kept | Not times |
| D56 | No node exits unasked | kept | See the note on run 8 |
| D57 | Wall clocks may be wrong | kept | By 300 ms |
| D58 | Lost disks recover | kept | One emptied node at a time, in run 9 |
| D59 | Regions may be lost | kept | One at a time |
| D61 | The cluster settles | kept | Healthy at the end; see the note on run 8 |
| D67 | SIGTERM and drains | kept | Not the 33 s |
| D68 | `init` founds a cluster | kept | The first `init` only |
| D69 | Members change while serving | kept | Run 9 |
| D76 | Limits give `54000` | kept | A long key only |
| D81 | A role keeps to its privileges | kept | SELECT and DELETE only |
| D82 | A revocation holds at once | kept | New transactions only |
| D83 | Row security hides rows | kept | One policy |
| D84 | Using a key needs a privilege | kept | That refusal only |
| D88 | A write is audited just if it commits | kept | The count of entries, in runs 2, 5, 7 and 9 |
| D89 | The audit log cannot be changed | kept | TRUNCATE only |
| D91 | Commits survive kills | kept | Of a region; no loss of power |
| D92 | A dead gateway's commit is settled | kept | Runs with kills |
| D93 | A shipped transaction is applied once | kept | Runs with kills |
| D94 | Leased reads are fresh | kept | Freshness only |
| D98 | Loads are atomic | kept | Up to 45,000 rows |
| D99 | The rules for setting a key | kept | A lone, an empty and a late key |
| D102 | Every region's workers get jobs | kept | The queue was seldom contended |
| D105 | A lowered bound fails later reads | kept | One form |
| D107 | A process may pause for any time | kept | 200 s, in run 5 |
| D122 | A session that loses its lock commits nothing | kept | No lost update |
| D129 | Ids are above those of earlier commits | kept | Runs with transfers |
| D133 | Cached values are unique, and rise on a node | kept | Runs with the mixed load |
| D134 | Procedures commit and roll back | kept | One procedure |
| D136 | Transactions' numbers are unique, and rise | kept | Not across a restore |
| D137 | Triggers work | kept | AFTER INSERT only |
| D138 | Deferred triggers wait for the commit | kept | Balanced and unbalanced legs |
| D141 | Domains are checked | kept | When stored only |
| D142 | Text sorts by bytes | kept | One query |
| D143 | Random UUIDs work | kept | One function |
| D144 | VACUUM and CHECKPOINT change no answer | kept | Those two only |
| D153 | A refresh is serializable | kept | With and without CONCURRENTLY |
| D156 | A load leaves no orphan | kept | A missing parent only |
| D159 | Ids under a lock commit in order | kept | Four kinds of lock |
| D160 | `last_value` is a safe mark | kept | Under the writers' lock |
| D164 | Joins and groupings are right | kept | Small tables, against balances |
| D174 | Long lists of ORs are accepted | kept | 1,499 terms |
| D198 | `pg_locks` shows locks | kept | A session's own advisory lock only |

These are unchecked:

B6, B8, B10, D6, D10, D18, D19, D22, D26, D28, D29, D30, D31, D33, D36, D41, D42, D43, D44, D48, D50, D53, D60, D62, D63, D64,
D65, D66, D70, D71, D72, D73, D74, D75, D77, D78, D79, D80, D85, D86, D87, D90, D95, D97, D100, D101, D103, D104, D106, D108,
D109, D110, D111, D112, D113, D114, D115, D116, D118, D119, D120, D121, D123, D124, D125, D126, D127, D130, D131, D135, D139,
D140, D145, D146, D147, D148, D149, D150, D151, D152, D154, D155, D157, D158, D161, D162, D163, D165, D166, D167, D168, D169,
D170, D171, D172, D173, D175, D176, D177, D178, D179, D180, D181, D182, D183, D184, D185, D186, D187, D188, D189, D190, D191,
D192, D193, D194, D195, D196, D197, D199, D200, D201, D202, D203, D204, D205, D206, D208, D209, D210, D211, D212, D213, D214,
D215, D216, D217, D218, D219, D220, D221, D222, D223, D224, D225, D226, D227, D228, D229, D230, D231, D232, D233, D234, D235,
D236, D237, D238, D239, D240, D241.
