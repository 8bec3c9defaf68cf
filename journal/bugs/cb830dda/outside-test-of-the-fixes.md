# An outside test of the fixes that followed cb830dda

Somebody who had not written these fixes tried to break them on real processes, through SQL, commands, signals and files. The answers were compared with
PostgreSQL 15.18 where it has one. All runs shared eight cores of a busy machine, so their times show only an order of size.
"Five regions" below means the rig with real round trips, TLS, an ordinary role, and a boot id for each node. Other runs had no TLS and no distance.

## What was found

| Find | What became of it |
| --- | --- |
| Under READ COMMITTED a role still read through a view after its right had gone, if the view was a UNION over a filtered table, or masked a column with `CASE WHEN EXISTS`. | Fixed in 868289df, and checked again. |
| A COPY of 3,000 rows with random keys reached a subscriber with 1,495 rows out of order. PostgreSQL never does that, which KB25's argument had missed. | It is now documented as a chosen difference, with a remedy (77e6cdb8). |
| An archiver of the old release went on streaming after `upgrade finalize`, though the manual said that it is refused. | Fixed in 2a3dd494, and checked again. |
| UB2's test had gained a pause of a second. With its old timing, an acknowledged commit of a sole voter is still lost in silence. | [The guarantees](../../../docs/guarantees.md#disks-that-go-back) state that limit. `TestASoleVoterServesFromACopyOfItsLastStep` now shows it. |
| The tester's own change, a mount namespace for each node, kept the disks of a power-loss check that ran beside it mounted. | `checks/run` now mounts those disks in a namespace of their own. |
| Signal 34, the first real-time signal, ends a node. Of the other signals, only those that report a fault do, and those that the manual names. | Left as it is. |
| Under READ COMMITTED, two statements got a needless `40001` though the snapshot was free to move: an INSERT whose definer's trigger reads the members, and a new cursor after a TRUNCATE of them. | Left as it is. Nothing leaks. |
| `ADD CONSTRAINT ... CHECK` did not finish in 40 s while two clients rewrote its table again and again. | Left as it is. cb830dda does the same. |

## The five promises

An independent recorder kept all that clients sent and got back: transfers under idempotency keys, reports, stale reads, large loads and index builds, while ranges split, merged and changed homes.
Each run had three nodes in each of five regions, and a boot id for each node. The faults were lost, cut and deaf regions, kills, pauses, stops with the clocks, clock steps and drains.

| Commit | Beyond that | Transfers | Point reads | Faults | Nodes replaced | Slowest first write after a region's loss |
| --- | --- | --- | --- | --- | --- | --- |
| 5296baf7 | | 6,888 | 14,543 | 14 | 14 | 2.6 s |
| 868289df | `--witness-in-another-region`, and six stops of a whole region with its clocks | 5,190 | 9,616 | 10 | 0 | 1.8 s |
| b204c933 | TLS and an ordinary role | 9,122 | 19,156 | 17 | 14 | 2.6 s |
| ad462a6d | TLS and an ordinary role | 10,968 | 23,140 | 22 | 19 | 2.5 s |

| Promise | Verdict |
| --- | --- |
| 1. An acknowledged commit is never lost. | It held in every run. |
| 2. Transactions are strictly serializable. | It held, also for the reads that waited at nodes as those woke. |
| 3. Writes resume within 10 s of a region's loss. | It held, at a light load. |
| 4. A minority commits nothing, and a stale read keeps its bound. | The bound held in every run. The recorder has no check of its own for a minority, which `verify` and the scenario `no-majority` have. |
| 5. A key commits once, and errors are honest. | It held in every run. |

The recorder's loads were some tens of transfers a second, and far below half of the peak.

The project's own checks ran too, each node with its own boot id but for the loss of power. They had no TLS.

| Check | Commit | Result |
| --- | --- | --- |
| `promises`: `mixed` and `kill-region`, at 2,000 transactions a second, seed 7108 | ad462a6d | Both passed, with 386,866 transactions. The calm parts committed 1,700 to 1,800 a second, with a p99 of 1.3 to 3 s, so the load was heavy for these cores. The peak was not measured. Every range took a write within 1.9 s of a region's loss. |
| `promises`: seven scenarios at 400 a second, seed 7105, with `no-majority` among them | 528e084e | All passed. The command then exited with 2, since the tester had edited its script while it ran. |
| `promises`: the three scenarios that CI plays | 528e084e | All passed. |
| `ledger calm`, seed 7104 | 528e084e | It passed. |
| `power-loss`, seven rounds, seed 7106 | 528e084e | The first run could not mount a disk again, as the finds above say. The second kept all 34,037 transfers. |
| `regionfast verify` for 90 s, as a user who is not root | 5296baf7, with the new boot ids | It kept all five promises. |

After ad462a6d the program changed only by the revert of KB40's fix (67c7c4cc). No recorded run was made after that.

## What held

| Fix | What was tried | Result |
| --- | --- | --- |
| Rights under READ COMMITTED | 35 guards, each under four ways to begin, with the member removed through another node. They included nested views, defaults, triggers, cursors, `ALTER TABLE ... USING` and error messages. | Two leaked, as above. None did after the fix. |
| Row locks | Five regions. Clients took all four locks in 14 forms, beside savepoints, splits, moves of homes, kills, pauses and cuts. A second run added eight forms of writer. | No two committed holders of conflicting locks overlapped in 2,805 locks, and no write passed one. With no fault and no writer, nobody got `40001`. |
| Index records | 24 random tables with 17 kinds of index on routines, under upserts, MERGE, cascades, triggers, savepoints, partitions and rewrites. | About 15,000 answers were PostgreSQL's. |
| | Five regions, with writers in three time zones, two falsely IMMUTABLE functions, REINDEX and faults. | Each row had exactly one entry in 103 audits, and none was left after a DELETE. The first run ended in an error of the script, after its audits. |
| | A subscribed table was killed amid a large transaction's parts, under cb830dda twice and under the new build once. Three old folders were killed amid a build of such an index. | The new build's indexes agreed with their tables. |
| Rewrites ahead of the turn | Five regions. Two clients rewrote one table beside payers, other schema changes of it, and faults. | No acknowledged row or definition was lost. With no fault, a change of another object took 0.5 to 4 s, and 2 to 9 s under cb830dda. |
| | A published table in a table group was rewritten ten times, beside writers and kills. | No write was lost, and a PostgreSQL subscriber ended equal. |
| Growth from one node | 44 runs grew a node to three, four or five under kills, reboots and pauses, some after shrinking a cluster to that node. A copy from a random moment was then put back, with or without its list of peers. | No commit was lost, no row of a copy reached the cluster, and no sound folder was taken for a copy. Where an image had served and all other nodes had rebooted, the cluster waited for `recover`, as the guarantees say, and was then whole. The script first took that wait for a fault in three runs. Eleven more runs ended in errors of the script. |
| `recover` | Nine runs recovered from one old copy of ranges that had split since. Three had indexes on a routine. | Every transfer's row from before the copy was there, and the indexes agreed. Later transfers were half applied, as the manual says. |
| Subscriptions | Two followed PostgreSQL through its crashes and pauses, kills of nodes, changes of publications, and foreign messages with our own prefix. | Neither stopped for good, and the tables ended equal. |
| | 16 sources were put back to a random moment, and then outgrew their old logs. | All seven that had lost rows stopped their subscription. Four went on and ended equal. Five stopped though no row was lost, probably as a marker was. |
| The feed's order | About 11,000 random cascades, upserts and MERGEs went to a PostgreSQL subscriber with unique indexes. | It never failed, and the tables ended equal. |
| Slow readers | Five regions. 221 cursors, streams and COPYs of 28 queries paused, beside writers, their own writes, splits and faults. | Each got exactly the rows of a fast reader. |
| Logs | A full pipe, a closed pipe, closed descriptors and `/dev/full`. | The node served, and ended cleanly. |
| Vanished clients | Packets were dropped for 14 kinds of session, such as one amid a message, a COPY or a large answer. | Their locks were free after 21 to 24 s. |
| `regionfast upgrade` | Five regions went back and forth between this build and a made-up next release. `finalize` met a node that had gone back while cut off, a wiped node, an old disk, and a kill of all nodes. | Six runs lost nothing, and their archives restored whole. Two more failed because the tester had mixed builds of different commits. |
| The division of the session | The oracle's generated statements, with fresh seeds. | 19,642 queries, 14,901 steps of histories and 8,000 steps of rights showed no difference. |
| Old data | 20 clusters of a1363c0, 85308f66, 5e2a1ea6 and cb830dda were killed under load. They had one to five nodes, and some were amid their growth. | Every folder, backup and archive opened whole, also after further writes and a second kill. The archives went on under the new build. Clusters amid their growth had archived too briefly to restore. A first round of five had made no transfers, and is not counted. |
| A stall of 110 s that an earlier review had seen | All 15 nodes were stopped for 94 to 99% of the time for 30 s, around a cut of 15 s, three times. | It did not come again. Every client had committed within 1.6 s of the end. |

## The written arguments

- **KB14 holds.** Two stories leave every node with the same bits, so only chance can tell them apart. The tester repeated its claim about PostgreSQL:
  after its folder was put back, it took a position of the lost history with no error, and skipped 100 of 200 new rows.
- **KB25 holds for deletions, joined transactions and repeated ids. It did not hold for loads.** PostgreSQL sends a COPY in its file's order under every plan,
  and a fix exists, at a price. So that part is a choice, and its page now says so.
- **The argument for [timelines](../../timelines.md) holds,** by reading, with the limits that it lists.

## What was not tried

- A vanished client behind HAProxy, an expired certificate, and a change of a running node's cores or memory.
- The return of credits under a load near the peak. Only the rows of slow readers were checked.
- A subscription whose source is promoted, PostgreSQL 13 and 18 as sources, and the time that a subscription's takeover takes.
- A rewrite of a subscribed table. TRUNCATE beside a shared lock, and the order of LOCK TABLE.
- An upgrade that changes expressions, or that meets a full disk. Backups of eb4638d, encrypted places and S3.
- A running snapshot of a machine, with its memory. So this test missed that KB40's fix let such a machine serve old rows. The fix has since been reverted (67c7c4cc).
- `ledger operated` and `overlap`, and seven of the sixteen scenarios of `promises`.
