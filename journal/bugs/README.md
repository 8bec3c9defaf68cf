# The bugs of a1363c0 and of later commits

One file for each bug: how it showed, its cause, the fix, the test that shows it, and what the fix cost. A letter and a
number are a bug's ID in the review of that commit, and a bug that was found twice has two. [Earlier bugs](../bugs.md)
share one page. [The cost of all the fixes together](../results/2027-01-02-fixes.md) is measured apart.

## Open

These are the known issues that have a page here. [The manual](../../docs/known-issues.md) gives the symptoms and remedies of all.

These were found in 94960018, and are listed worst first. The page of a bug that is partly fixed says what is left, and [one design](../second-histories.md) says how two histories can still mix.

- [DA5, K11. `recover` aborted a commit that a third range showed](94960018/da5-recover-aborts-what-a-third-range-shows.md) (partly fixed)
- [DA6, K10. `recover` dropped the rest of a survivor's log](94960018/da6-recover-drops-a-survivors-log.md) (partly fixed)
- [K16. A clone of a machine's memory could mix two histories in a place](94960018/k16-a-clone-of-memory-mixed-a-place.md) (partly fixed)
- [K19. A new process took its time from servers that had stopped](94960018/k19-a-new-process-took-a-stopped-time.md) (partly fixed)
- [NB3. Three of four nodes stop briefly, and one stays behind](94960018/nb3-three-nodes-stay-behind-after-a-short-stop.md) (open, and perhaps newer)
- [NB4. One slow machine tips 50 into a lasting overload](94960018/nb4-a-slow-machine-tips-fifty-over.md) (open, and perhaps newer)
- [OA7. Unique generated values that all move by one step are not renewed](94960018/oa7-unique-values-are-not-renewed.md) (partly fixed)
- [EA2: one broken link took the locks of a node that was running](94960018/ea2-one-broken-link-takes-a-sessions-lock.md) (fixed, but for congested networks)
- [DA9. A poller took a mark under a lost lock](94960018/da9-pollers-mark-under-a-lost-lock.md) (partly fixed)
- [SA6, K37: a deleted member went on reading after a plain BEGIN](94960018/sa6-deleted-member-reads-after-a-plain-begin.md) (partly fixed)
- [KC4: the statement page of a busy account always got 40001](94960018/kc4-statement-page-of-a-busy-account-always-fails.md)
- [LA1, LA2. Payments that wait for a locked account stop other accounts' payments](94960018/la1-la2-locked-accounts-stop-others.md) (fixed, though LA1's bystanders waited 2.1 s on a busy host, where 1 s is wanted)
- [LA4, K59. One account's backlog takes a whole pool](94960018/la4-backlog-takes-the-pool.md) (partly fixed: others still waited 8.7 s on real nodes, and K59 is open)
- [PA2: one broken link takes a hot row's rate](94960018/pa2-one-broken-link-takes-a-hot-rows-rate.md) (partly fixed).
  On real nodes, on a busy host, the row kept its rate, but payments waited up to 11.2 s. On a calm host they waited 4.2 s.
- [HA2. Whole transfers wait behind interactive clients across a loss](94960018/ha2-transfers-wait-behind-interactive-clients.md) (partly fixed)
- [PA5. Leases pile up when all nodes lose CPU during a loss](94960018/pa5-leases-pile-up.md) (open)
- [HA1. Lost nodes stop a table that is polled under LOCK TABLE](94960018/ha1-lost-nodes-stop-a-polled-table.md) (open)
- [CA2. A drain cuts transactions after two seconds](94960018/ca2-drain-cuts-transactions.md) (open)
- [VA1, CA3. The example's HAProxy cuts the sessions of a live node](94960018/va1-ca3-proxy-cuts-a-live-node.md) (CA3 is fixed. VA1 is open, and has no test.)
- [CA6. The examples give up behind PgBouncer](94960018/ca6-examples-give-up-behind-pgbouncer.md) (open)
- [OA5. The switch of rules closes the past of every table](94960018/oa5-switch-closes-the-past.md) (partly fixed)
- [RA3. A DROP makes a returning node fetch the range before it](94960018/ra3-drop-makes-a-node-fetch-a-range.md) (open)
- [IB1. `FOR KEY SHARE` failed because a payment had changed a balance](94960018/ib1-key-share-fails-beside-payments.md) (partly fixed)
- [IB2: a statement did not hold the unique key that it freed](94960018/ib2-freed-unique-key-is-not-held.md) (partly fixed)
- [K71. Among 150 payers, one attempt in seven takes over 10 s](94960018/k71-payments-lock-whole-tables.md) (partly fixed)
- [A query of many wide rows through an index is refused](94960018/new-wide-look-ups.md) (open)
- [K39: any role could delay a REVOKE by six seconds](94960018/k39-any-role-delays-a-revoke.md) (partly fixed)

These are older. [One table](../results/2027-01-10-outside-check-of-0.1.0.md#the-open-bugs-and-their-tests) has the test or the command that shows each.

- [K4. A founder's old copy serves alone at another path](94960018/k4-copy-at-another-path.md) (open).
- [K3. Two histories can mix beyond what nodes remember](../second-histories.md) (partly fixed).
- [Z4, KB43. A subscription's tables stayed closed until its parts were applied or undone](5e2a1ea6/z4-subscription-withholds-after-a-loss.md) (partly fixed).
  Writers and backups still wait while a transaction that exceeds one commit is applied.
- [TI3. A report that begins during a refresh cannot read the view](5e2a1ea6/ti3-report-begun-during-a-refresh-fails.md) (open).
  It comes from [a test of the fixes of reports and locks](5e2a1ea6/attack-on-reports-and-locks.md).
- [TV2. An undone write deadlocks with the holder of LOCK TABLE](5e2a1ea6/tv2-undone-write-deadlocks-a-locker.md) (partly fixed), if that inserts the key of an undone insert.
- [TV4. A queued payment fails a writer's own LOCK TABLE](5e2a1ea6/tv4-queued-payment-fails-a-writers-lock.md) (partly fixed)
- [`LOCK TABLE` can stop a hot account](new-lock-table-let-writers-pass.md) (the cost of a fix, so no test fails).
  That lasts for about 4 s.
- [K21, K22, K24, K25, K26. A region's loss takes over 10 s on nodes that have no CPU to spare](k21-promise-3-needs-cpu.md) (partly fixed).
  If the surviving nodes are short of CPU, some ranges may take no write for over 10 s after a region is lost, and
  the backlog may not drain until it is back. Keep the load at or below half of the peak.
- [Z1, KB36. Transfers with serial ids collapsed after a loss, a return or a cold start](5e2a1ea6/z1-serial-ids-collapse.md) (partly fixed).
  While a host took much of the CPU, such a load collapsed from its cold start, with waits of 58 and 64 s.
- [Z2, AU2. Logins that were given up kept an overload going](5e2a1ea6/z2-logins-after-a-loss.md) (partly fixed).
  Under TLS, with five nodes on two cores in each region, a loss at 2,500 transfers a second still takes 10 to 19 s.
- [KB46. A schema change waits for the rewrite of any table](new-schema-change-slow-after-a-loss.md) (partly fixed).
  It still does if the rewrite follows other statements in a transaction block. After a region's loss that has taken 16 s.
- [On 25 machines, p99 does not settle after a region's loss](new-slow-tail-at-full-size.md) (open)
- [A thousand nodes choke while ranges are made](new-a-thousand-nodes-choke.md) (open)
- [K33, K35, KB30, KB31. Three replicas that are each gone or just rebooted wait for an operator](k33-three-replicas-gone-or-rebooted.md) (open).
  If three of a range's replicas are each gone or just rebooted, and one stays gone, the range waits for `regionfast
  recover`. So does the whole cluster after a blackout from which one node comes back empty, or not at all. A node's
  folder that a disk has been mounted over counts as gone, until that is unmounted. A long `regionfast verify --scenario rare`
  can run into that, and then calls promise 1 broken because it cannot read the rows.
- [A lone survivor that is restarted after `recover` waits again](5e2a1ea6/restart-after-recover-waits.md) (the cost of a fix)
- [Links that keep breaking, but pass most messages, can hold a client up for over 10 s](new-lossy-links.md) (partly fixed).
  A node whose links lose messages for part of every second can keep its leases for too long. Schema
  changes, and less often other writes, can then wait 10 to 30 s. Stop or drain such a node.
- [One large commit holds up all others on a slow link](new-large-commit-blocks-link.md) (partly fixed).
  A transaction whose rows take long to cross a link between regions delays the other commits in its own ranges.
  Load large amounts in transactions of a few megabytes.
- [With one node in a region, the witnesses make a transfer miss its time](5e2a1ea6/witnesses-slow-a-region-of-one.md) (the cost of a fix)
- [K38. Some sick nodes are not found](k38-some-sick-nodes-are-missed.md) (partly fixed).
  A node is not reported as sick if its CPU has been clocked down.
- [A node's first large join took seconds](new-far-joins-take-seconds.md) (partly fixed)
- [A flood from one client crowds others out](new-floods-crowd-others-out.md) (partly fixed).
  Commits of over 256 KiB share their memory first come, first served, whatever their roles.
- [A transfer that draws a serial does not commit in one round](new-serial-costs-two-trips.md) (partly fixed).
  `nextval` makes two trips if its sequence is quiet, or is busy on several nodes and fills no column or one that is not `bigint`,
  as a plain `serial` does. Use `bigserial`.
  Additions to a hot row that then call it can wait for seconds, or get `53000`, in the first ten seconds of a load,
  and collapse at about half of the usual peak, or sooner if nodes stall.
- [A few payments wait over 10 s among hot rows, with no fault](5e2a1ea6/payments-wait-long-among-hot-rows.md) (open)
- [Clients that deadlock on hot rows can stop them for a few seconds](new-hot-rows-pause.md) (partly fixed).
  If many transactions first add to hot rows and then lock them, or lock them in different orders, those rows now and
  then take few writes or none for up to about 5 s.
- [A look-up by key waited for a row that it did not select](new-look-up-waits-for-rows-not-selected.md) (partly fixed).
  An UPDATE or a DELETE by key still waits for a locked row that fails only a condition
  with a subquery, a routine, a function that is not immutable, or another table's column. Under `lock_timeout` it then fails with `55P03`.
- [SL16. Schema changes got `40001` after `pg_export_snapshot`](5e2a1ea6/sl16-schema-change-after-an-export.md) (partly fixed). The rewrite of a large table still does, and TRUNCATE of an empty one.
- [K28, K41, K48. Stalls that were seen once, or are only suspected](k28-stalls-seen-once.md) (open).
  A few stalls of up to some seconds, and one of minutes after every node had lost power under load, have been seen once
  and not explained. So have a wait of 26 s and a few `40P01`s beside large migrations. None gave a wrong answer.
- [K44. Deferred constraints came due at any schema change, and some forms had the wrong code](k44-wrong-codes-and-early-checks.md) (partly fixed).
  A few rare forms fail with another code than `0A000`, and some statements that PostgreSQL refuses are accepted.
- [What the catalog says of a definition may differ from PostgreSQL's](new-descriptions-differ.md) (partly fixed).
  The catalog spells definitions without the casts that PostgreSQL adds, and lacks some of PostgreSQL's internals.

## Limits and differences

These are stated in [the guarantees](../../docs/guarantees.md) or in the manual, and each page has its argument.

- [KB69. A founder's old copy serves alone](5e2a1ea6/kb69-a-founders-copy-serves-alone.md)
- [KB17. A machine that was put back to a snapshot voted at once](5e2a1ea6/kb17-a-snapshot-voted-at-once.md)
- [KB18. `recover` loses the commits that no survivor has](5e2a1ea6/kb18-what-recover-loses.md)
- [KB14. After folders were put back, a subscriber skipped commits](new-consumer-skips-after-folders-are-put-back.md)
- [KB15. A consumer that names no position is not told of lost commits](5e2a1ea6/kb15-consumer-is-not-told-of-lost-commits.md)
- [KB40. A cluster of one or two nodes does not start while an address in `--join` is silent](5e2a1ea6/kb40-silent-address-stops-a-small-cluster.md)
- [KB10. If three machines stop at once with their clocks, one can give a stale read](5e2a1ea6/kb10-three-machines-stop-at-once.md), which now takes `--witness-in-another-region=false`, one region, or stops in two
- [K22. An offset that rises at each cold start](94960018/k22-a-rising-offset.md)
- [K7. An emptied node founded a new database, and kept it beside its cluster](94960018/k7-emptied-node-founds-a-database.md), until a peer reaches it
- [SL18. Three rare statements answer otherwise than PostgreSQL](5e2a1ea6/sl18-three-answers-differ.md)

## Fixed since 94960018

The worst comes first, and the others are in order of their IDs. An ID of the form K7 is from the list of known bugs at that commit, and is not the K7 of an older page.
[The first two parts of the fix of K39](5e2a1ea6/kb28-any-role-delays-a-revoke.md) are older.

- [XA1. A returning node paid a transfer twice](94960018/xa1-returning-node-pays-twice.md)
- [CA1. The feed sends a statement's additions first](94960018/ca1-feed-sends-additions-first.md)
- [CA4: a half-closed session could not be ended](94960018/ca4-half-closed-session-cannot-be-ended.md)
- [CA5. A failed creation leaves a slot](94960018/ca5-failed-creation-leaves-a-slot.md)
- [DA1: an INSERT succeeded on a key that had been committed](94960018/da1-insert-succeeds-on-a-committed-key.md)
- [DA2. `init` served from one disk](94960018/da2-init-serves-from-one-disk.md)
- [DA3. A copy of the first node lost commits in silence](94960018/da3-founders-copy-loses-commits-in-silence.md)
- [DA4. A copy of the first node left half a transfer](94960018/da4-founders-copy-leaves-half-a-transfer.md)
- [DA7. Two machines that were put back brought their own rows into the cluster](94960018/da7-old-pair-brings-its-rows-in.md)
- [DA8. A subscription to a standby kept rows that its source had lost](94960018/da8-subscription-to-a-standby.md)
- [DA10. A routine that had lost a lock acted on two states](94960018/da10-run-acts-on-two-states.md)
- [DA11. The feed accepted a position that it had never sent](94960018/da11-proven-tick-admits-a-foreign-position.md)
- [EA1. One broken link left a merging range frozen](94960018/ea1-broken-link-leaves-a-range-frozen.md)
- [F1, K70, K81. A node at half of its CPU shed clients by chance, and a healthy one ended connections](94960018/f1-shedding-goes-by-noise.md)
- [FA1: a binary COPY TO that started over had no header](94960018/fa1-binary-copy-loses-its-header.md)
- [FA2. Drivers confirmed transactions that their application had not stored](94960018/fa2-drivers-confirm-a-keepalive.md)
- [FA3. A nested block catches the late 23505 of an earlier INSERT](94960018/fa3-late-duplicate-caught-by-a-nested-block.md)
- [FA4: a COPY was read again by the columns of a later migration](94960018/fa4-copy-is-read-again-by-other-columns.md)
- [FA5. A prepared FETCH or EXECUTE names another query's columns](94960018/fa5-prepared-fetch-has-old-columns.md)
- [GA1, GA4. A call to a dead member's address reached another cluster](94960018/ga1-ga4-calls-reach-another-cluster.md)
- [GA2. A repeated drain skipped its check](94960018/ga2-repeated-drain-skips-its-check.md)
- [GA3. `recover` also wrote off the nodes that replaced the lost ones](94960018/ga3-recover-writes-off-the-replacements.md)
- [HB1. A crash loop of the only far node halted the cluster](94960018/hb1-crash-loop-of-a-far-node.md)
- [HB2. `recover` wrote a returned node off again](94960018/hb2-recover-writes-off-a-returned-node.md)
- [HB3. A busy node of the last region refused its clients for ever](94960018/hb3-busy-node-of-the-last-region.md)
- [HB5. Leaving nodes were no far witnesses](94960018/hb5-leaving-nodes-were-no-far-witnesses.md)
- [HB6. `upgrade finalize` returned before the far witness held](94960018/hb6-finalize-returned-too-soon.md)
- [IB3: a deferrable unique key was refused after it had been freed](94960018/ib3-deferrable-key-is-refused-after-it-was-freed.md)
- [IB4: OPEN gave the error of a row that was never fetched](94960018/ib4-open-gives-a-later-rows-error.md)
- [IB5. `FOR SHARE` in a whole transaction passed an open debit](94960018/ib5-whole-for-share-passes-an-open-debit.md)
- [JB1. A second roll from 0.1.0 locked its last node out](94960018/jb1-second-roll-locked-a-node-out.md)
- [JB2. A sound node that was upgraded again set its data aside](94960018/jb2-upgraded-node-set-its-data-aside.md)
- [JB3. A copy that had grown stopped the original database](94960018/jb3-grown-copy-stopped-the-original.md)
- [JB4. Decommissioning a machine that had been put back let two histories mix](94960018/jb4-decommission-let-two-histories-mix.md)
- [A read after an INSERT waited for witnesses](94960018/new-read-after-an-insert-waits-for-witnesses.md)
- [K5. The commits of a resumed founder were deleted when it met a growing cluster](94960018/k5-forks-commits-were-deleted.md)
- [K8. A snapshot that is dropped between a split's saving a half and opening it](94960018/k8-snapshot-dropped-beside-a-split.md)
- [K21. A consumer was not told of lost commits that it had not confirmed](94960018/k21-unconfirmed-lost-commits.md)
- [K45: any role could raise its own deadlock_timeout](94960018/k45-any-role-sets-deadlock-timeout.md)
- [LA3: whole transfers waited out the queue of interactive ones](94960018/la3-whole-transfers-wait-out-the-queue.md)
- [LA5: payments that waited for a locked row ran the executor out of memory](94960018/la5-waiting-payments-run-the-executor-out-of-memory.md)
- [LA6. Long statements on a hot row choke the executor](94960018/la6-long-statements-choke-the-executor.md)
- [LC1. A whole transaction waits twice its `lock_timeout` behind `LOCK TABLE`](94960018/lc1-lock-timeout-is-waited-twice.md)
- [MA1: a loop over a large table did not spill](94960018/ma1-loop-over-a-table-does-not-spill.md)
- [NB1. A run that could not be repeated left its queue, and failed](94960018/nb1-final-run-leaves-its-queue.md)
- [NB2. Leaving a queue started a timeout afresh](94960018/nb2-leaving-a-queue-restarts-a-timeout.md)
- [A deferrable unique key was not held](94960018/new-deferrable-key-is-not-held.md)
- [`recover` waited for the oldest members](94960018/new-recover-waited-for-the-oldest-members.md)
- [A node that returned after `recover` took a later leader's closed timestamp](94960018/new-returning-node-trusts-a-later-closed-timestamp.md)
- [OA1, OA8. An index is wrong after an upgrade switches the rules](94960018/oa1-oa8-index-is-wrong-after-the-switch.md)
- [OA2, OA4. Restores across `finalize` go wrong](94960018/oa2-oa4-restores-across-finalize.md)
- [OA3, OA6. A statement evaluates by the wrong release's rules](94960018/oa3-oa6-statement-has-the-wrong-rules.md)
- [PA1: a flapping node drew all payments on hot rows](94960018/pa1-flapping-node-draws-hot-payments.md)
- [PA3 and PA4: payments that were sent back queued for a hot row's lock](94960018/pa3-pa4-payments-sent-back-queue-for-locks.md)
- [QA1. ROLLBACK TO fails after a migration](94960018/qa1-rollback-to-fails-after-a-migration.md)
- [QA2. RELEASE fails after a timeout](94960018/qa2-release-fails-after-a-timeout.md)
- [QA3. A statement that is prepared in a shipped transaction has the wrong zone](94960018/qa3-statement-prepared-in-a-shipped-transaction.md)
- [QA4. EXECUTE loses its description](94960018/qa4-execute-loses-its-description.md)
- [QA5. A failed cursor fails every later write](94960018/qa5-failed-cursor-fails-every-later-write.md)
- [QA6. A decline passed a held lock](94960018/qa6-decline-passes-a-held-lock.md)
- [QA7. FETCH LAST swallows an error](94960018/qa7-fetch-last-swallows-an-error.md)
- [QA8: a large INSERT met rows that had been deleted](94960018/qa8-load-meets-rows-that-were-deleted.md)
- [QA9. A Bind's error ends the whole block](94960018/qa9-error-of-a-bind-ends-the-block.md)
- [QA10. A schema change that times out under a savepoint ruins its transaction](94960018/qa10-schema-change-times-out-under-a-savepoint.md)
- [QA11. An error takes the place of a COMMIT's tag](94960018/qa11-error-in-place-of-a-commits-tag.md)
- [RA1. Merges dropped a job's row locks](94960018/ra1-merges-drop-a-jobs-row-locks.md)
- [RA2: a sender of snapshots ran out of memory](94960018/ra2-sender-of-snapshots-runs-out-of-memory.md)
- [SA1: the log of lock waits had passwords](94960018/sa1-lock-log-has-a-password.md)
- [SA2: a cursor's later fetches made look-ups that nobody checked](94960018/sa2-cursor-of-a-removed-member-reads.md)
- [SA3: a view with one scan never had a look-up](94960018/sa3-view-over-members-and-a-function-still-reads.md)
- [SA4, K38: a payment was told that it had been made, because another role had used its key](94960018/sa4-role-uses-up-anothers-key.md)
- [KC1: the definer routines of one owner shared their keys](94960018/kc1-definers-of-one-owner-share-keys.md)
- [KC2: a true repeat was refused after its routine had changed owners](94960018/kc2-repeat-refused-after-a-change-of-owner.md)
- [KC5: COPYs inside transaction blocks took several times the node's memory](94960018/kc5-copys-in-a-block-take-thrice-the-memory.md)
- [KC6: the callers of one definer routine shared their keys](94960018/kc6-callers-of-one-definer-share-keys.md)
- [SA5, K40: the slow log had the password of a call that failed](94960018/sa5-slow-log-has-a-password.md)
- [SA7: COPYs that met a duplicate took several times the node's memory](94960018/sa7-copies-with-duplicates-take-thrice-the-memory.md)
- [SA8: an error's detail was judged by the role that was left after the rollback](94960018/sa8-error-shows-hidden-columns.md)
- [SA9: views showed the key of a row that was deleted before the grant](94960018/sa9-lock-waits-shows-a-purged-key.md)
- [SA10: views showed keys of a database that the role could not connect to](94960018/sa10-keys-of-a-closed-database-show.md)
- [SA11: the audit log's past had a password](94960018/sa11-audit-logs-past-has-a-password.md)
- [SA12: one role's idle cursors took all the room for spilled rows](94960018/sa12-idle-cursors-take-everybodys-room-to-spill.md)
- [TA1: a member with a lower id committed after a writer that had kept its lock](94960018/ta1-lower-id-commits-after-a-locked-writer.md)
- [TA2. A claim by `ctid` found no job](94960018/ta2-claim-by-ctid-finds-no-job.md)
- [TA3: an UPDATE showed a row that only a key's twin had made](94960018/ta3-update-shows-a-twins-row.md)
- [TA4: an UPDATE took a unique key that an open transaction held](94960018/ta4-update-takes-a-key-that-is-held.md)
- [TA5: FOR UPDATE of a new row locked nothing](94960018/ta5-for-update-of-a-new-row-locks-nothing.md)
- [TA6: a payment and its repeat deadlocked](94960018/ta6-repeat-of-a-payment-deadlocks.md)
- [TA7: an INSERT of two duplicates gave an internal error](94960018/ta7-two-duplicates-give-an-internal-error.md)
- [TA8: nextval gave a value below a shipped rollback's](94960018/ta8-value-below-a-shipped-rollbacks.md)
- [TA9: a domain's migration waited for itself](94960018/ta9-migration-of-a-domain-waits-for-itself.md)
- [UA11. A payment is lost after a caught conflict](94960018/ua11-release-fails-after-a-caught-conflict.md)
- [UA12. A large cursor cannot go back](94960018/ua12-large-cursor-cannot-go-back.md)
- [UA13. `FOR SHARE` returned a frozen account as open](94960018/ua13-for-share-returns-an-old-row.md)
- [UA14. Reads under a lock missed its last holder](94960018/ua14-reads-under-a-lock-miss-its-last-holder.md)
- [UA15. A cursor under a lock skipped events](94960018/ua15-cursor-under-a-lock-skips-an-event.md)
- [V4. A region that stopped with its clocks read stale rows by default](94960018/v4-a-region-that-stops-read-stale-rows.md)
- [WA1. `recover` never ended the wait for a far witness](94960018/wa1-recover-never-ends-the-wait.md)
- [WA2. A node without witnesses said that it was ready](94960018/wa2-ready-without-witnesses.md)
- [WA3. A drain let the last far witness go](94960018/wa3-drain-lets-the-last-far-witness-go.md)
- [WA4. A restarted time server lost half of a stop](94960018/wa4-restarted-time-server-lost-half-a-stop.md)

## Fixed since cb830dda

[An outside test](cb830dda/outside-test-of-the-fixes.md) tried to break these fixes on real nodes.

- [V1, V2. A member read on after its right had gone](cb830dda/v1-v2-member-reads-after-its-right-has-gone.md)
- [V3. A parameter in a ROW was stored as zero](cb830dda/v3-row-for-a-part-stores-zero.md)
- [W1 to W12. Faults in operation](cb830dda/w1-w12-faults-in-operation.md), but for W8, an outbox that slows with its deleted rows
- [N11. A rebuild lacks a setting that only a writer has](5e2a1ea6/n11-rebuild-lacks-a-writers-zone.md)
- [UD3. A cascade leaves index entries behind if the deleter owns a helper of the index's function](5e2a1ea6/ud3-cascade-and-a-helper.md)
- [OL12. A DELETE ran an index's functions with the wrong role's rights](5e2a1ea6/ol12-delete-runs-an-indexs-code.md)
- [C7. A subscription keeps rows that its source has lost](5e2a1ea6/c7-source-that-went-back.md)
- [UA2. A deadlock takes a shared lock away, and nobody is told](5e2a1ea6/ua2-deadlock-takes-a-shared-lock.md)
- [A small TRUNCATE passes FOR KEY SHARE](5e2a1ea6/new-truncate-passes-a-shared-key.md)

## Fixed since 5e2a1ea6

These pages are in `5e2a1ea6/`, since the review of that commit gave out some of the same IDs again.

- [A restarted time server stayed silent for as long as most seats had stood still](5e2a1ea6/restarted-time-server-stays-silent.md)
- [UD2. A removed member still passes a policy after a column is replaced](5e2a1ea6/ud2-replaced-column-still-admits.md)
- [UD1. A cascade leaves index entries behind if the deleter owns the index's function](5e2a1ea6/ud1-cascade-leaves-entries.md)
- [FOR UPDATE NOWAIT waited for as long as others added to its row](5e2a1ea6/new-nowait-waits-beside-adders.md)
- [Short pauses of other nodes made a sound node give up its leases](5e2a1ea6/sound-node-is-called-sick.md)
- [UB6. A cancel request over TLS is reported to have failed](5e2a1ea6/ub6-tls-cancel-reports-failure.md)
- [UB5. An upgrade spares three more forms whose results have changed](5e2a1ea6/ub5-upgrade-spares-three-more-forms.md)
- [The dump of a large `bytea` could not be loaded](5e2a1ea6/dump-of-a-large-bytea.md)
- [UB3. A SECURITY DEFINER routine leaves index entries behind if its caller owns the index's function](5e2a1ea6/ub3-definer-leaves-entries.md)
- [UB4. An upgrade rebuilds a sound index for a mere word, and can break it](5e2a1ea6/ub4-needless-rebuild-breaks-an-index.md)
- [UA4. A poller that draws its mark from a busy sequence, and undoes its lock, misses rows](5e2a1ea6/ua4-drawn-mark-of-a-busy-sequence.md)
- [UA5. An interactive TRUNCATE of a busy table loses again after a statement on another table](5e2a1ea6/ua5-truncate-after-another-table.md).
- [UA1. An UPDATE's RETURNING sees a parameter that its SET has rounded](5e2a1ea6/ua1-returning-sees-a-rounded-parameter.md)
- [TX2. A holder of FOR KEY SHARE is not told that its row's key has changed](5e2a1ea6/tx2-lost-key-lock-is-not-reported.md)
- [TX1. A sharer that writes nothing is not told that its locked row has changed](5e2a1ea6/tx1-lost-shared-lock-is-not-reported.md)
- [TZ4. `archive --stop` reports success at another cluster's node](5e2a1ea6/tz4-stop-at-another-cluster.md)
- [UB1. An UPDATE or a DELETE leaves index entries behind if the owner computes them differently](5e2a1ea6/ub1-old-entries-are-computed-as-the-owner.md)
- [UA3. An interactive job that reads a table and then truncates it never commits beside inserts](5e2a1ea6/ua3-archive-then-truncate-never-commits.md)
- [TZ3. An upgrade spares an index that reaches a changed form through EXECUTE](5e2a1ea6/tz3-changed-form-behind-execute.md)
- [TY9. A slot that was made again hides a lost history from its consumer](5e2a1ea6/ty9-remade-slot-hides-a-lost-history.md)
- [TY8. A subscriber that changes its publications, and then stops for a while, is refused for good](5e2a1ea6/ty8-stuck-subscriber-is-refused.md)
- [TY7. A removed member still passes a policy after its table is swapped by name](5e2a1ea6/ty7-swapped-members-still-read.md)
- [TY5. A statement that locks a large row over a very slow link does not end](5e2a1ea6/ty5-locked-read-on-a-slow-link-never-ends.md)
- [TY6. A deleted member still passes a policy if the table of members is partitioned](5e2a1ea6/ty6-partitioned-members-still-read.md)
- [TY3. A table that is dropped sends half of a subscription's transaction](5e2a1ea6/ty3-dropped-table-sends-parts.md)
- [TY2. A subscription that is dropped after its table holds history for ever](5e2a1ea6/ty2-dropped-table-leaves-a-hold.md)
- [TY4. The undoing of a subscription's parts takes back a committed ALTER SEQUENCE](5e2a1ea6/ty4-undoing-takes-back-a-restart.md)
- [TY1. After a restart, a subscriber that changes its publications is refused for good](5e2a1ea6/ty1-changed-publications-refuse-a-subscriber.md)
- [The notifications of a hot row stopped coming](5e2a1ea6/notifications-of-a-hot-row-stop.md)
- [TV6. A deleted member still passes a policy after a plain BEGIN, or a chain](5e2a1ea6/tv6-deleted-member-after-a-plain-begin.md)
- [TV7. A COMMIT in a DO block uses up a lone idempotency key](5e2a1ea6/tv7-procedures-commit-uses-up-a-key.md)
- [TV1. A poller that undoes its advisory lock misses rows](5e2a1ea6/tv1-advisory-poller-misses-rows.md)
- [Taking a lost advisory lock again could hide a deadlock](5e2a1ea6/relock-hides-a-deadlock.md)
- [TV8. An interactive DELETE by a key's pattern never commits on a busy table](5e2a1ea6/tv8-delete-by-pattern-never-commits.md)
- [TS4. A holder that writes nothing is not told that its locked row has changed](5e2a1ea6/ts4-lost-row-lock-is-not-reported.md)
- [TW5. A busy row in a published table with no key stalls its subscription](5e2a1ea6/tw5-published-keyless-table-stalls.md)
- [TW4. A swap of unique values in a table with no key stops a subscription](5e2a1ea6/tw4-swap-in-a-keyless-table-stops.md)
- [A lock that had waited long read beyond the lease](5e2a1ea6/old-lock-read-beyond-the-lease.md)
- [TT4. A deferrable key stops a transaction that is applied in parts](5e2a1ea6/tt4-deferrable-key-stops-parts.md)
- [TT5. A table is lost if a subscription's parts outlast `change_retention`](5e2a1ea6/tt5-lapsed-hold-ruins-a-table.md)
- [TT7. A TRUNCATE that is applied in parts reaches the feed as deletions](5e2a1ea6/tt7-truncate-in-parts-is-sent-as-deletes.md)
- [TT8. The feed of a subscribed table has other operations than the source made](5e2a1ea6/tt8-subscription-changes-the-feeds-operations.md)
- [TS2. A job that waits for a migration keeps its fence, and stops all payments](5e2a1ea6/ts2-fence-outlasts-a-wait-for-a-migration.md)
- [TS3. A deadlock through a closed table and a session's advisory lock is never found](5e2a1ea6/ts3-wait-for-a-migration-hides-a-deadlock.md)
- [TV3. A schema change that changes nothing fails a locked report](5e2a1ea6/tv3-idle-ddl-fails-a-locked-report.md)
- [TS1. A migration under an advisory lock loses a row that is committed meanwhile](5e2a1ea6/ts1-locked-migration-forgets-its-reads.md)
- [A lone reader of a large row on a slow link was told of an outage](5e2a1ea6/lone-reader-on-a-slow-link.md)
- [KB29. One role's flood got others' payments refused](5e2a1ea6/kb29-flood-refuses-payments.md)
- [TU1. A later transaction of a batch drops the wait for an earlier one's number](5e2a1ea6/tu1-later-commit-drops-the-wait.md)
- [SL1. A deleted member still saw its rows after a change of the isolation level](5e2a1ea6/sl1-read-committed-is-forgotten.md)
- [SL2. A large migration split the catalog's range](5e2a1ea6/sl2-large-migration-splits-the-catalog.md)
- [SL3. A shard could miss the newest rows of a range that had just split off](5e2a1ea6/sl3-shard-misses-a-split-ranges-rows.md)
- [SL4. `q := row(r.*)` lost a replaced column](5e2a1ea6/sl4-row-of-a-variable-loses-a-column.md)
- [SL5. A cast to a domain cut a parameter that was too long](5e2a1ea6/sl5-cast-to-a-domain-cuts-a-parameter.md)
- [TV5. Two more casts to a domain cut a parameter](5e2a1ea6/tv5-domain-still-cuts-a-parameter.md)
- [SL6. A cancelled batch showed an id before its time](5e2a1ea6/sl6-cancelled-batch-shows-an-id-early.md)
- [SL7. A restart that an EXCEPTION block had undone held up `nextval`](5e2a1ea6/sl7-undone-restart-holds-up-nextval.md)
- [SL8. A witness that had no room failed commits with no row there](5e2a1ea6/sl8-witness-with-no-room-fails-commits.md)
- [SL9. A poller that was sent whole and rolled back missed rows](5e2a1ea6/sl9-poller-that-rolls-back-misses-rows.md)
- [SL10. A literal in a prepared statement followed a later time zone](5e2a1ea6/sl10-prepared-literal-follows-a-later-zone.md)
- [SL11. A cursor WITH HOLD used up an idempotency key by itself](5e2a1ea6/sl11-held-cursor-uses-up-a-key.md)
- [SL12. A BEFORE UPDATE trigger saw another's value in a generated column](5e2a1ea6/sl12-trigger-sees-a-false-generated-value.md)
- [SL13. `json_populate_record` widened a record that shared a column with a wider one](5e2a1ea6/sl13-populating-widens-a-record.md)
- [SL17. A listener got `?` for a character that its encoding lacks](5e2a1ea6/sl17-listener-gets-a-question-mark.md)
- [TZ1. A rebuild makes a right index wrong if only the owner has a default zone](5e2a1ea6/tz1-rebuild-takes-the-owners-later-zone.md)
- [TZ2. An upgrade spares indexes whose routines now give other results](5e2a1ea6/tz2-upgrade-spares-changed-forms.md)
- [TW2. A founder set the only copy of its rows aside](5e2a1ea6/tw2-only-copy-is-set-aside.md), from [a test of the fixes of old folders and connectors](5e2a1ea6/test-of-old-folders-and-connectors.md)
- [TW3. Reading the outgrown folder of one of two nodes ended the real node](5e2a1ea6/tw3-reading-an-outgrown-folder-ends-the-node.md)
- [TQ1. After `recover`, a survivor kept a split that was lost, and could not reach its keys](5e2a1ea6/tq1-survivor-keeps-a-lost-split.md)
- [TQ2. After `recover`, an old range later took the keys of sound halves](5e2a1ea6/tq2-old-range-outgrows-sound-halves.md)
- [UC2. `recover` made sound learners leave the cluster](5e2a1ea6/uc2-recover-removes-sound-learners.md)
- [UC3. `recover` had to be repeated for a half that only one old copy had](5e2a1ea6/uc3-barred-half-on-one-disk.md), from [a test of the late fixes of `recover`](5e2a1ea6/test-of-the-fixes-of-recover.md)
- [A node that joined just after `recover` left some keys unavailable](5e2a1ea6/joining-node-stops-recover.md)
- [TW1. After `recover`, an old range takes the keys of sound ranges that had split off](5e2a1ea6/tw1-leap-overrides-a-sound-range.md)
- [A transaction that outlived `recover` read an index that lagged its table](5e2a1ea6/index-lags-after-recover.md)
- [SL14, SL15. After a schema change, a policy found a deleted member, or failed a report](5e2a1ea6/sl14-policy-beside-a-schema-change.md)
- [TT2. A subscriber was refused for good after a plain restart](5e2a1ea6/tt2-sound-subscriber-is-refused.md)
- [TT6. A second reader that reconnected hid a lost history](5e2a1ea6/tt6-reconnecting-reader-hides-the-gap.md)
- [F4. Notifications of payments to one account came out of order](5e2a1ea6/f4-notifications-out-of-commit-order.md)
- [KB38. When a subscription's parts were undone, the feed could repeat a unique value](new-undone-parts-repeat-a-unique-value.md)
- [LD10. The feed dropped RESTART IDENTITY from a TRUNCATE](5e2a1ea6/ld10-feed-drops-restart-identity.md)
- [TK5. The feed sent a bare OID for an object that its transaction went on to drop](5e2a1ea6/tk5-feed-prints-a-dropped-regclass.md)
- [TK11. A subscription stopped at a CHECK that builds SQL from another table](5e2a1ea6/tk11-check-with-a-syntax-error.md)
- [DROP DATABASE left its replication slots](5e2a1ea6/drop-database-leaves-slots.md)
- [KB19. A serial can be below one that an open transaction drew earlier](5e2a1ea6/kb19-serial-below-an-open-transactions.md)
- [KB24, KB53, KB56. FOR KEY SHARE and LOCK TABLE kept out fewer than in PostgreSQL](5e2a1ea6/kb24-locks-keep-too-few-out.md)
- [TP3. FOR KEY SHARE waits for a change of a key, and then returns the old key](5e2a1ea6/tp3-key-share-returns-the-old-row.md)
- [TP6. SKIP LOCKED keeps the lock of a row that it has skipped](5e2a1ea6/tp6-skip-locked-keeps-a-skipped-row.md)
- [TP5. LOCK TABLE waits for a write that ROLLBACK TO has undone](5e2a1ea6/tp5-undone-write-holds-up-a-table.md)
- [TP2. A LOCK TABLE that waits fails a payment with a deadlock](5e2a1ea6/tp2-lock-table-deadlocks-payments.md)
- [TP4. A writer's own LOCK TABLE lets another locker fail it](5e2a1ea6/tp4-own-lock-forgets-a-writer.md)
- [TR1. A flood still gets payments refused if many sessions pay](5e2a1ea6/tr1-flood-still-refuses-payments.md)
- [An interactive TRUNCATE never committed on a busy table](5e2a1ea6/interactive-truncate-never-commits.md)
- [TJ1. Old idempotency keys could not be deleted in batches](5e2a1ea6/tj1-keys-pass-no-gate.md)
- [E4. A GROUP BY of plain columns does not spill](5e2a1ea6/e4-plain-grouping-does-not-spill.md)
- [E5. A join on a hot key does not spill](5e2a1ea6/e5-join-on-a-hot-key-does-not-spill.md)
- [E6. Reports that run at once do not spill in time](5e2a1ea6/e6-reports-at-once-do-not-spill.md)
- [KB60, KB23. Three rare statements differed from PostgreSQL](5e2a1ea6/kb60-small-differences.md)
- [TA2. A decommission counted a long-dead node as a copy](5e2a1ea6/ta2-decommission-counts-a-dead-node.md)
- [TA3. A decommission left the node's commits on hot rows in doubt](5e2a1ea6/ta3-decommission-cuts-off-commits.md)
- [TA4. Draining the executor of hot rows failed the clients of other nodes](5e2a1ea6/ta4-drained-executor-fails-others.md)
- [KB33. A restart just after a cluster had grown brought the old voters back](new-old-voters-return-after-a-restart.md)
- [TI1. A report fails after a write of no row](5e2a1ea6/ti1-report-after-an-empty-write-fails.md)
- [F9. A role made a definer's lock last for as long as it liked](5e2a1ea6/f9-execute-prolongs-a-lent-lock.md)
- [L8, KB42. A SKIP LOCKED claim locked the whole queue, or starved](5e2a1ea6/l8-claims-lock-too-much-or-starve.md)
- [L11. Payments on a hot row failed beside a large UPDATE](5e2a1ea6/l11-payments-fail-at-a-fence.md)
- [L5, F8. A lone INSERT ... SELECT locked the busy table that it read](5e2a1ea6/l5-job-locks-what-it-reads.md)
- [KB41, L4, L6, L7. Some batch jobs on a busy table never committed](5e2a1ea6/kb41-jobs-that-never-commit.md)
- [L9. A stale read was older than the last schema change](5e2a1ea6/l9-stale-read-before-a-schema-change.md)
- [E7, F3, BL8. An index, a comment, a refresh or a large COPY failed open reports](5e2a1ea6/e7-schema-changes-fail-reports.md)
- [F1. A new materialized view lacked a commit that came before it](5e2a1ea6/f1-new-view-misses-a-commit.md)
- [DK1. A full disk was spent on a copy of the log](5e2a1ea6/dk1-full-disk-copies-its-log.md)
- [DK2. DELETE on a nearly full disk filled the rest](5e2a1ea6/dk2-delete-spends-the-reserve.md)
- [DK3. With the audit log on, a nearly full disk refused DROP](5e2a1ea6/dk3-audit-log-refuses-drop.md)
- [DK4. The collector panicked on a full disk](5e2a1ea6/dk4-collector-panics-on-a-full-disk.md)
- [DK5. A node panicked if its disk filled during a write to the MANIFEST](5e2a1ea6/dk5-manifest-write-panics.md)
- [DK6. A damaged MANIFEST was reported as missing files of rows](5e2a1ea6/dk6-damaged-manifest-is-not-named.md)
- [DK7, RV3. A failing disk made a node panic, or try again for ever](5e2a1ea6/dk7-unreadable-file.md)
- [MN9. Any role's idle transaction kept a dropped table's space](5e2a1ea6/mn9-idle-transaction-keeps-a-dropped-table.md)
- [KB20. A session lost its advisory lock, and was not told](5e2a1ea6/kb20-two-holders-of-a-lock.md)
- [LD4. An advisory lock ended just before its transaction committed](5e2a1ea6/ld4-lock-ends-before-its-commit.md)
- [KB12. A refresh with CONCURRENTLY was two transactions](5e2a1ea6/kb12-concurrent-refresh.md)
- [LD6, LD7. A COPY that was rolled back showed in the next table or index](5e2a1ea6/ld7-undone-load-shows-later.md)
- [BL13. The rows of a large INSERT showed before its commit, and outlasted its rollback](5e2a1ea6/bl13-failed-insert-leaves-rows.md)
- [LD1. After a long pause, a transaction found its own table empty and committed](5e2a1ea6/ld1-discarded-load-reads-as-empty.md)
- [F6, F7. A statement counted as all of its transaction, and was not](5e2a1ea6/f7-statement-counts-as-lone.md)
- [F5. A COPY committed after its session had lost its advisory lock](5e2a1ea6/f5-copy-without-its-lock.md)
- [BL1, LD9. A large COPY, or a change of another object, fired deferred checks early](5e2a1ea6/bl1-deferred-checks-run-early.md)
- [LD3. A large COPY stored an empty value for a default that reads the idempotency key](5e2a1ea6/ld3-large-copy-has-no-key.md)
- [BL4. A large load checked its table's old rows again](5e2a1ea6/bl4-load-checks-old-rows.md)
- [BL5. A load into a published table conflicted with its own transaction](5e2a1ea6/bl5-load-conflicts-with-itself.md)
- [BL6, BL7, BL12. Loads ignored the rules of the catalog's lock](5e2a1ea6/bl6-loads-and-the-catalogs-lock.md)
- [RV1, BL9. Dropped rows stayed on the disk and in every backup](5e2a1ea6/rv1-dropped-rows-stay.md)
- [KB52, AU1. A test was kept off a path on which it found keys left behind](5e2a1ea6/kb52-keys-left-in-a-test.md)
- [G5. Nested types stopped all schema changes](5e2a1ea6/g5-nested-types-keep-the-catalogs-lock.md)
- [G7. An owner stopped the auditing of a partition by detaching it](5e2a1ea6/g7-detach-stops-the-auditing.md)
- [G8. A subscription went on writing after its owner had lost all rights](5e2a1ea6/g8-subscription-outlives-its-owners-rights.md)
- [G6. A role read definitions in a database that was closed to it](5e2a1ea6/g6-definitions-of-a-closed-database.md)
- [G9. The log of slow statements had a password that a routine set](5e2a1ea6/g9-slow-log-has-a-password.md)
- [MN2. A former owner split a table and moved its home](5e2a1ea6/mn2-former-owner-moves-a-table.md)
- [G11. REASSIGN OWNED left subscriptions behind](5e2a1ea6/g11-reassign-owned-skips-subscriptions.md)
- [MN6. A role with no privileges filled the disks through the audit log](5e2a1ea6/mn6-any-role-fills-the-audit-log.md)
- [G14. Online changes were exempt from the catalog's limit](5e2a1ea6/g14-online-changes-pass-the-catalogs-limit.md)
- [MN3. The audit log showed a change as made that failed after a takeover](5e2a1ea6/mn3-audit-log-has-a-change-that-failed.md)
- [MN4. `recover` left no audit entry on a node that was still starting](5e2a1ea6/mn4-recover-is-not-audited.md)
- [G10. One COPY had an audit entry for each 16,384 rows](5e2a1ea6/g10-copy-is-audited-many-times.md)
- [BL10, BL11, BL14. Some loads and rewrites were limited to one commit](5e2a1ea6/bl10-loads-of-any-size.md)
- [KB1 to KB5, KB7, KB8, KB11. A machine that had stopped with its clock gave stale reads and a wrong order](5e2a1ea6/kb1-woken-machine-answered-by-an-old-time.md),
  which was the rest of [Y10](y10-paused-machine-gave-stale-reads.md)
- [TG1. A poller on a woken machine skipped a committed row](5e2a1ea6/tg1-woken-poller-skips-a-row.md), from [a test of the witnesses](5e2a1ea6/attack-on-witnesses.md)
- [TG2. A planned restart stalled a cluster of three for two seconds](5e2a1ea6/tg2-planned-restart-stalls-three-nodes.md)
- [TJ3, TJ4. NOTIFY and txid_current made trips of their own to the witnesses](5e2a1ea6/tj3-notify-asked-witnesses-again.md)
- [KB6. A woken gateway reported a commit as failed](5e2a1ea6/kb6-woken-gateway-believed-a-refusal.md)
- [KB9. In a small cluster, a stop set back the cluster's time](5e2a1ea6/kb9-small-cluster-lost-time.md)
- [G1. A routine in SQL skipped row security in the transaction that made it](5e2a1ea6/g1-new-routine-skips-row-security.md)
- [G2, G3, G4. A role called routines on which it had no EXECUTE](5e2a1ea6/g2-calls-without-execute.md)
- [G12, G13. Moving a table's rows ran its owner's code as the caller](5e2a1ea6/g12-moved-rows-run-code-as-the-caller.md)
- [MN1. A transaction that had changed the schema kept its rights after a REVOKE](5e2a1ea6/mn1-rights-outlive-the-catalogs-lock.md)
- [KB16. A founder's old copy made four sound nodes lose a commit](5e2a1ea6/kb16-a-founders-copy-destroyed-replicas.md)
- [E8, E9, E10, E11. A subquery in a LIKE or a keyset ran out of turn](5e2a1ea6/e8-subquery-in-a-key-ran-early.md)
- [PG2, PG3. A row's type kept the columns that its table used to have](5e2a1ea6/pg2-rows-kept-their-old-columns.md)
- [J3, J7. The examples committed half a transfer, or gave one transfer two keys](5e2a1ea6/j3-the-examples-paid-in-half.md)
- [KB13, J8, L10. One key paid twice, or was used up with no payment](5e2a1ea6/kb13-a-key-paid-twice-or-never.md)
- [N1, N8, N3. The nodes built indexes without their makers' settings or rights](5e2a1ea6/n1-rebuilds-ignore-settings.md)
- [N2. An upgrade overwrote generated values that no release had changed](5e2a1ea6/n2-upgrade-overwrites-generated-values.md)
- [N7, N4. The changelog's steps for owners did harm, or were missing](5e2a1ea6/n7-wrong-steps-for-owners.md)
- [C1. The feed sent UTF-8 to a consumer with another encoding](5e2a1ea6/c1-feed-ignores-the-encoding.md)
- [C2. A skipped transaction still truncated its tables](5e2a1ea6/c2-skip-still-truncates.md)
- [C3. Changes were lost if a root's replica identity was not its partitions'](5e2a1ea6/c3-root-with-another-identity.md)
- [C4. The first copy from PostgreSQL 18 left a published generated column NULL](5e2a1ea6/c4-generated-columns-of-18.md)
- [C5. A TRUNCATE stopped a subscription if a partitioned table referred to its table](5e2a1ea6/c5-truncate-checks-foreign-keys.md)
- [C6. A TRUNCATE during the first copy hung the copy, and that table of the source](5e2a1ea6/c6-copy-deadlocks-the-source.md)
- [C7. A subscription went on past commits that it never got, after its source had failed over](5e2a1ea6/c7-source-that-went-back.md)
- [C8. The guide to migrating left data behind, and its comparison passed](5e2a1ea6/c8-guide-leaves-data-behind.md)
- [C9, C10. A rewrite stopped a feed's subscriber, or doubled its rows](5e2a1ea6/c9-rewrite-stops-a-subscriber.md)
- [LD2. A subscription dropped the changes of rows whose keys it had rounded](5e2a1ea6/ld2-rounded-key.md)
- [BL2, BL3, LD8. The feed went by what a load's transaction had left](5e2a1ea6/bl2-feed-drops-a-load.md)
- [A copy went on after a brief DISABLE, although others had written its table](5e2a1ea6/new-disabled-copy-goes-on.md)
- [N6. An unsafe recovery during a subscription's large transaction left the cluster unusable](5e2a1ea6/n6-recover-beside-withheld-tables.md)
- [MN8, N10, TC2. The archiver stood still while the cluster committed](5e2a1ea6/mn8-the-archiver-stood-still.md)
- [N5. `restore --table` garbled text, and reported success](5e2a1ea6/n5-restored-text-was-garbled.md)
- [MN7. In six regions, a node that had lost its disk never joined again](5e2a1ea6/mn7-a-sixth-regions-node-never-rejoined.md)
- [MN5. No alert fired for an archive or a slot that had been lost](5e2a1ea6/mn5-no-alert-for-lost-history.md)
- [TC1. One old segment in cold storage stopped a restore to any time](5e2a1ea6/tc1-cold-segment-stops-every-time.md)
- [TC2. An archiver that started while its node was cut off never tried `--fallback`](5e2a1ea6/tc2-archiver-starts-at-a-cut-off-node.md)
- [L1. After `setval`, `nextval` gave one id to two committed transactions](5e2a1ea6/l1-id-twice-after-setval.md)
- [PG6. `nextval` went on under an open ALTER SEQUENCE](5e2a1ea6/pg6-draws-under-an-open-alter.md)
- [L2. A poller that had waited for the writers' lock skipped their rows](5e2a1ea6/l2-poller-keeps-an-old-snapshot.md)
- [L3. A row committed below a mark that was taken under its writer's lock](5e2a1ea6/l3-mark-under-a-lock.md)
- [J1, J4, J6. Drivers relied on details of PostgreSQL that a node lacked](5e2a1ea6/j1-drivers-expect-postgresqls-details.md)
- [J2, J5, RV2, J9. A pipelined batch was treated as one moment](5e2a1ea6/j2-a-batch-was-one-moment.md)
- [TB5. An addition whose RETURNING could not be encoded committed](5e2a1ea6/tb5-unprintable-returning-commits.md)
- [TB6. A pipeline went on in its old encoding](5e2a1ea6/tb6-pipeline-keeps-the-old-encoding.md)
- [PG1. `alias.*` of a function that returns a scalar was a row](5e2a1ea6/pg1-star-of-a-scalar.md)
- [PG4. A record that shared a column with a wider one failed `IS NOT NULL`](5e2a1ea6/pg4-null-test-of-a-shorter-record.md)
- [E2. INTERSECT and EXCEPT of no columns made a row out of none](5e2a1ea6/e2-a-row-out-of-none.md)
- [E3. A join with two long lists panicked in a worker](5e2a1ea6/e3-two-long-lists-panicked.md)
- [E1. A correlated subquery failed on rows that its first condition ruled out](5e2a1ea6/e1-a-subquery-lost-its-guard.md)
- [PG5. A new function that dropped or commented on itself got a false `40001`](5e2a1ea6/pg5-a-new-function-changed-itself.md)
- [TA1. An outage counts towards `key_retention`, so a retry after it pays twice](5e2a1ea6/ta1-outage-expires-keys.md)
- [TB7. The feed sends a write by the columns that its table got afterwards](5e2a1ea6/tb7-feed-sends-later-columns.md)
- [TB1. A publication of some operations gets half of an update of a primary key](5e2a1ea6/tb1-update-of-a-key-is-half-sent.md)
- [TB8. A table that is written on both sides of a rename is sent under its later name](5e2a1ea6/tb8-feed-sends-a-later-name.md)
- [TB2. An update of a UNIQUE DEFERRABLE column stops a subscription for good](5e2a1ea6/tb2-deferrable-unique-stops-a-subscription.md)
- [TB3. A subscription writes a row before the one that its CHECK looks for](5e2a1ea6/tb3-subscription-reorders-tables.md)
- [TB4. The feed prints `regclass` values by the catalog from when its stream began](5e2a1ea6/tb4-feed-prints-old-names.md)
- [TE1. A rebuild runs a writer's function as the table's owner](5e2a1ea6/te1-rebuild-runs-a-writers-code.md)
- [TE3. A rebuild takes the time zone of a role that has never written the table](5e2a1ea6/te3-rebuild-takes-another-roles-zone.md)
- [TE2. A cursor's calls are checked for whoever fetches from it](5e2a1ea6/te2-definers-cursor-is-refused.md)
- [TF4. A subscription still stops at a CHECK that looks up another table](5e2a1ea6/tf4-check-with-another-error-stops.md)
- [TF2. The feed prints a `regclass` by the names at the end of its transaction](5e2a1ea6/tf2-feed-prints-a-later-regclass.md)
- [TF1. A rewrite empties the subscriber of a publication without inserts](5e2a1ea6/tf1-rewrite-empties-a-subscriber.md)
- [LD5. A read or a dump of the past had today's sequences](5e2a1ea6/ld5-the-past-had-todays-sequences.md)
- [OL1. The name of a new folder for backups was not synced](5e2a1ea6/ol1-new-folder-is-not-synced.md)
- [OL2. The archiver exited if an old address had another cluster](5e2a1ea6/ol2-archiver-exits-at-another-cluster.md)
- [OL3. A node that was told to stop dropped its queued audit entries](5e2a1ea6/ol3-audit-queue-is-dropped.md)
- [OL4. A REINDEX failed a running backup](5e2a1ea6/ol4-reindex-fails-a-backup.md)
- [TO2. A report failed with 40001 while a subscription's parts were undone](5e2a1ea6/to2-report-fails-during-undoing.md), from [a test of the connectors' fixes](5e2a1ea6/test-of-the-connectors-fixes.md)
- [OL5. An unchecked body reached a schema without USAGE](5e2a1ea6/ol5-unchecked-body-needs-no-usage.md)
- [OL6. Questions about privileges named the tables of a closed database](5e2a1ea6/ol6-inquiries-name-closed-tables.md)
- [OL7. A login could ask for any role](5e2a1ea6/ol7-login-asks-for-any-role.md)
- [OL8. Temporary tables still filled the audit log](5e2a1ea6/ol8-temporary-tables-fill-the-audit-log.md)
- [OL9. The functions of slots left no audit entry](5e2a1ea6/ol9-slot-functions-are-not-audited.md)
- [OL11. An insert into a table with no columns stopped a subscription](5e2a1ea6/ol11-table-with-no-columns.md)
- [OL13. The first copy refused a `bytea` of over 32 MiB](5e2a1ea6/ol13-copy-refuses-a-large-bytea.md)
- [OL14. The audit log lacked a restore, and the failures of operators' functions](5e2a1ea6/ol14-audit-log-lacks-restores-and-failures.md)
- [OL10. A rewrite truncated a consumer that keeps deleted rows](5e2a1ea6/ol10-rewrite-truncates-kept-rows.md)
- [TT1. A table that leaves its publication sends half of a subscription's transaction](5e2a1ea6/tt1-unpublishing-sends-parts.md)
- [TT3. An undone RESTART IDENTITY leaves its sequence lower](5e2a1ea6/tt3-undone-restart-lowers-a-sequence.md)
- [N9. `pg_dump` of a restored cluster did not load if the backup had a subscription](5e2a1ea6/n9-a-restored-subscription-broke-the-dump.md)
- [TE4. After a large REINDEX, a deferred foreign key checks a row's old values](5e2a1ea6/te4-reindex-checks-old-values.md)
- [TH2. A machine's snapshot from before the upgrade still votes at once](5e2a1ea6/th2-snapshot-from-before-the-upgrade-votes.md)
- [TH1. A migration that replaces a column commits NULL from a `%ROWTYPE` variable](5e2a1ea6/th1-kept-row-loses-a-replaced-column.md)
- [TF3. A poller whose lock is an UPDATE skipped committed rows](5e2a1ea6/tf3-poller-under-an-update-misses-rows.md)
- [KB37. A large commit on a slow link failed others, or was sent again and again](5e2a1ea6/kb37-large-commit-on-a-slow-link.md)
- [TD1. A running machine's snapshot from before a reboot votes at once](5e2a1ea6/td1-snapshot-from-before-a-reboot-votes.md)
- [TH3. An addition's RETURNING is printed in an encoding that is set after it](5e2a1ea6/th3-later-encoding-commits-in-doubt.md)
- [TH4. A pipeline keeps an encoding that its COMMIT or ROLLBACK has ended](5e2a1ea6/th4-pipeline-ignores-a-restored-encoding.md)
- [TH5. In a pipeline, `COMMIT AND CHAIN` keeps the last transaction's `now()`](5e2a1ea6/th5-chained-transaction-keeps-the-batchs-time.md)
- [Z3. An undone migration's table stays closed while the next schema change lasts](5e2a1ea6/z3-dead-migration-keeps-its-table-closed.md)
- [TK1. The Go example pays the wrong account if a number begins with a zero](5e2a1ea6/tk1-go-example-reads-octal.md)
- [TK2. A `%ROWTYPE` variable still loses a replaced column](5e2a1ea6/tk2-kept-row-still-loses-a-field.md)
- [TK8. In a pipeline, a session's advisory lock does not order `statement_timestamp()`](5e2a1ea6/tk8-statement-time-stands-still.md)
- [TK3. On a hot row, the transactions of a pipeline share one `now()`](5e2a1ea6/tk3-hot-row-keeps-the-batchs-time.md)
- [TK4. A payment and its repeat are both applied if they are rows of one statement](5e2a1ea6/tk4-one-statement-pays-twice-under-a-key.md)
- [TK7. asyncpg cannot read a composite value that has a domain for a field](5e2a1ea6/tk7-composite-with-a-domain-is-unreadable.md)
- [TK9. A FATAL error answers a statement that a procedure has committed](5e2a1ea6/tk9-fatal-error-hides-a-procedures-commit.md)
- [TL1. After the upgrade from 5e2a1ea6, an index misses rows and takes duplicates](5e2a1ea6/tl1-upgrade-leaves-an-index-wrong.md)
- [TJ2. A job that reads only the newest rows of a busy table never commits](5e2a1ea6/tj2-job-on-the-newest-rows-never-commits.md)
- [TL2. One broken view fails every rename, and so every `restore --table`](5e2a1ea6/tl2-one-view-stops-every-rename.md)
- [TK6. An empty partition makes a large INSERT into a busy one fail at every try](5e2a1ea6/tk6-empty-partition-fails-a-large-insert.md)
- [TK10. An ordinary role's INSERT into its own new table is limited to one commit](5e2a1ea6/tk10-ordinary-roles-insert-is-limited.md)
- [TK12. A procedure that fails loses the notices of what it has committed](5e2a1ea6/tk12-failed-call-drops-its-notices.md)
- [TI2. A schema change fails a report that has yet to read the table](5e2a1ea6/ti2-index-fails-a-report-before-its-first-read.md)
- [KB27. A deleted member still passes a policy in an open transaction](5e2a1ea6/kb27-deleted-member-still-reads.md)
- [TL4. A parameter's type shows a closed database's labels and fields](5e2a1ea6/tl4-parameter-type-of-a-closed-database.md)
- [KB26. Two commands replaced each other's files under `single_writer`](5e2a1ea6/kb26-two-writers-replaced-files.md)
- [KB22. A partition key or a domain rested on another machine's results](5e2a1ea6/kb22-stored-results-of-other-machines.md)
- [KB63. A refresh failed a running backup](5e2a1ea6/kb63-refresh-failed-a-backup.md)
- [TC3. A restore to a moment after a large COPY loses the table's splits and homes](5e2a1ea6/tc3-restore-loses-homes-after-a-load.md)
- [TJ5. A job that reads a hot account's last entry never commits](5e2a1ea6/tj5-job-on-a-hot-accounts-last-entry.md)
- [TM4. A `%ROWTYPE` variable loses a replaced column in COALESCE or CASE](5e2a1ea6/tm4-kept-row-through-an-expression.md)
- [TM5. Beside an empty partition, a COPY into a busy one fails on every new connection](5e2a1ea6/tm5-copy-beside-an-empty-partition.md)
- [TM1. An upgrade leaves an index wrong if it reaches a changed form through an aggregate](5e2a1ea6/tm1-upgrade-misses-an-aggregate.md)
- [TM2. Under READ COMMITTED, a payment fails a report whose policy reads no table](5e2a1ea6/tm2-read-committed-report-fails.md)
- [TM3. A large COPY fails while a REINDEX works on another table](5e2a1ea6/tm3-reindex-fails-a-load.md)
- [TM6. In a new node's first seconds, an ordinary role's large INSERT still fails](5e2a1ea6/tm6-ordinary-roles-insert-on-a-new-node.md)
- [TO1. A COPY replaces a committed row while a subscription's parts are undone](5e2a1ea6/to1-copy-replaces-a-row-during-undoing.md)
- [TO3. The feed sends parts that were given up, when it sends their table anew](5e2a1ea6/to3-feed-resends-given-up-parts.md)
- [TP1. A deleted member still passes a policy that reads a view](5e2a1ea6/tp1-member-reads-through-a-view.md)
- [TP7. While old keys are deleted, an open transaction stops every payment](5e2a1ea6/tp7-open-payment-and-purge-stop-all.md)
- [TN2. A batch that fails shows an id that lies ahead](5e2a1ea6/tn2-failed-batch-shows-an-id-from-ahead.md)
- [TN1. `txid_current()` falls after a short cut](5e2a1ea6/tn1-txid-falls-after-a-cut.md)

## The faults of 85308f66

### The change feed

- [V1, V2. The feed dropped the changes that their own commit overwrote](v1-feed-drops-overwritten-changes.md)
- [Y9. Debezium skipped most of a large transaction](y9-lsns-repeat.md)
- [Y1. A subscriber never got past a transaction that took it over a minute](y1-slow-subscriber.md)
- [Y16. Debezium took a healthy slot for a lost one](y16-slot-looks-lost.md)
- [Y15. Debezium 3.3 delivered nothing](y15-current-debezium.md)
- [Many additions to a wide row filled the memory of the feed's node](new-wide-additions-fill-the-feed.md)
- [In two cases the feed sent only a transaction's net effect](new-feed-sent-net-effects.md)
- [A keepalive gave a joined transaction's end before its commit was sent](new-keepalive-passed-a-joined-transaction.md)

### Backups and restores

- [V13. After folders were put back, backups verified and lacked commits](v13-backup-after-a-folder-was-put-back.md)
- [A place could still mix two histories](new-second-history-in-a-place.md)
- [Two clones could race for one place](new-clones-race-for-a-place.md)
- [Of two backups that began together, one failed at its very end](new-backups-race-for-a-number.md)
- [V7. `restore` without `--at` left the archive out](v7-restore-leaves-the-archive-out.md)
- [V12. The backup of an encrypted cluster was plain](v12-plain-backup-of-an-encrypted-cluster.md)
- [Y2, Y3. A folder that could not be read, or was a link, looked empty](y2-unreadable-folder-looks-empty.md)
- [Y4. Expiry by age destroyed every encrypted backup](y4-expiry-takes-the-keys.md)
- [Y5. On a store that ignored `If-None-Match`, one key ring replaced another](y5-store-ignores-conditions.md)
- [Y6. One lost reply from S3 failed a backup](y6-lost-reply-fails-a-backup.md)
- [Y7. One old backup in cold storage stopped all new ones](y7-old-backup-in-glacier.md)
- [Two pieces of advice destroyed data](new-advice-that-destroys-data.md)
- [An archiver that was restarted at once warned of a gap that was not there](new-archiver-warns-of-no-gap.md)

### Founding, time and the machine

- [The first range was rebuilt behind the ranges of other shards](new-register-waits-for-other-shards.md)
- [All nodes checkpointed in step](new-checkpoints-in-step.md)
- [A merge lost rows when one read of a table failed](new-merge-lost-rows-at-a-failed-read.md)
- [V5, V15. An emptied node founded a second cluster](v5-emptied-node-founds-a-cluster.md), after [the earlier attempts](new-second-init-on-an-emptied-node.md)
- [Clusters of the lab deleted each other's stamp pages](new-lab-shares-stamp-pages.md)
- [Y10. A machine that was paused for 100 ms gave stale reads](y10-paused-machine-gave-stale-reads.md)
- [A woken node named a time before acknowledged commits, and trusted a poll from before its pause](new-woken-node-named-an-old-time.md)
- [A distant node took a stopped time server to be further than it was](new-stopped-time-server-kept-its-lower-bound.md)
- [A woken gateway's exact commit went below an acknowledged commit](new-late-exact-record.md)
- [A woken node passed the notice of a change that had committed](new-woken-node-passed-a-notice.md)
- [A stop just above the stated limit went unnoticed](new-short-stop-went-unnoticed.md)
- [Y8, Y12, Y13. A node misjudged its machine](y8-limits-of-the-machine.md)

### Failovers

- [A leaseholder that has restarted shows a lagging replica as current](new-restarted-leader-forgets-who-is-behind.md)
- [A region's return overloaded 150 nodes](new-return-overloads-a-large-cluster.md)
- [The first node of a returning region was given every range](new-first-node-back-gets-every-range.md)
- [A follower acknowledged an entry that it had never written](new-replaced-entry-was-acknowledged.md)
- [A node with flapping links won and lost its leases again and again](new-flapping-node-keeps-losing-leases.md)

### Locks, order and settings

- [U1. SKIP LOCKED gave far regions no job](u1-far-workers-starve.md)
- [U2. A statement that read a busy table and also wrote never finished](u2-batch-jobs-never-finish.md)
- [V17. An upsert whose WHERE failed took no lock](v17-declined-upsert-took-no-lock.md)
- [V9. Mere locks and additions ordered no times](new-shared-locks-order-nothing.md)
- [No lock ordered `statement_timestamp()` inside a routine](new-statement-time-in-routines.md)
- [V6, V10, V11. Settings outlasted their scope](v6-settings-outlast-their-scope.md)
- [W4. An UPDATE by key skipped a CHECK that reads the time or a setting](w4-update-by-key-skipped-a-check.md)
- [W9. An UPDATE with a CASE branch for each row took cubic time](w9-long-case-took-cubic-time.md)
- [W10, W11, W14, W15. Ordinary statements took quadratic time](w10-quadratic-statements.md)
- [An UPDATE by key skipped a CHECK that the catalog had changed, and a CASE's errors](new-update-by-key-skipped-a-redefined-check.md)
- [V3. A sequence's `last_value` was ahead of `nextval`, and then fell](v3-last-value-was-ahead.md)
- [V16. A lone REFRESH MATERIALIZED VIEW was not serializable](v16-lone-refresh-was-not-serializable.md)
- [Parsing BEGIN failed with 40001 after a schema change on another node](new-parse-of-begin-fails.md)
- [Some thousands of additions to one row made a transaction too large](new-many-additions-were-too-large.md)
- [U4. After one long lock, payments stayed shipped](u4-payments-stay-shipped.md)
- [Transfers that took their rows in one order deadlocked, if they then drew an id](new-additions-that-draw-deadlock.md)
- [An index build did not wait for an exact commit](new-barrier-passes-an-exact-commit.md)
- [`last_value` was below committed ids just after `CACHE` was raised](new-last-value-behind-a-cached-block.md)
- [TRUNCATE of a small, busy table lost every run](new-truncate-of-a-busy-table.md)
- [SKIP LOCKED failed with the error of a row that it did not need](new-skip-locked-showed-a-spare-rows-error.md)
- [A role that may only read stopped a table's writers, through a definer's routine](new-reader-stopped-writers-through-a-definer.md)

### Stored expressions and dumps

- [W1, W2. Stored expressions called another function than their statement had chosen](w1-stored-calls-chose-another-function.md)
- [New built-ins took over the stored uses of a user's function or type](new-built-ins-took-stored-calls.md)
- [V8. After a dump and a load, a view showed a column that it had hidden](v8-dumped-view-shows-a-hidden-column.md), after [an earlier fix](new-dumped-views-differ.md)
- [W7. A dump left its extensions out](w7-dump-leaves-extensions-out.md)
- [V4. An upgrade left indexes on expressions wrong](v4-upgrade-left-indexes-wrong.md)
- [Y14. Nodes on different machines computed different keys](y14-machines-computed-other-keys.md)
- [W5, W6. Expressions that differ were taken for the same](w5-unlike-expressions-were-merged.md)

### Loads

- [U3. `pg_restore` ran out of memory at ADD PRIMARY KEY](u3-primary-key-after-the-rows.md)
- [An ordinary owner's code ran with a superuser's rights, or kept the catalog's lock](new-owners-code-in-a-nodes-own-work.md)
- [An interrupted copy emptied a table of a user's rows](new-interrupted-copy-emptied-a-users-rows.md)
- [A subscription took one row for another](new-subscription-took-one-row-for-another.md)
- [A subscription divided a transaction that fitted in one commit](new-subscription-divided-what-fitted.md)
- [A subscription showed a part of a transaction that exceeded one commit](new-subscription-showed-parts.md)
- [A large COPY into one partition failed beside writers of another](new-copy-into-a-partition-beside-writers.md)
- [COPY blamed the later of two faulty lines](new-copy-blames-a-later-line.md)
- [A parallel restore overloaded its node, and lost an index](new-restore-overloads-its-node.md)
- [A large COPY failed a running backup](new-large-copy-failed-a-backup.md)
- [W17, W19, W20. Dumps and files as people save them were refused, and an error named no line](w20-files-as-people-save-them.md)

### Other SQL

- [W21, W23 to W26. Five small differences from PostgreSQL](w21-small-differences.md)
- [A long scan lost the groups that its task met first](new-task-lost-groups.md)
- [A condition that was NULL did not guard the next one](new-null-did-not-guard.md)
- [W22. A BEFORE trigger could not write its own table](w22-trigger-writes-own-table.md)
- [W8. DROP DATABASE dropped a database that was in use](w8-drop-database-in-use.md)
- [Y11. A cancel request through a load balancer did nothing](y11-cancel-through-a-proxy.md)
- [W16. Two long lists on the columns of one key gave `54000`](w16-lists-were-multiplied-out.md)
- [W18. A flat list of 2,000 ORs was refused as too deep](w18-long-list-of-ors.md)

## Disks, old copies and membership

- [After a kill, a sound store was refused as damaged](new-sound-store-looks-behind.md)
- [R1, K1. An old folder voted at once on its former machine](r1-old-folder-votes.md)
- [R2. Three nodes that started without their disks were removed for good](r2-empty-folders-remove-a-majority.md)
- [R3, K2. Copies from before a cluster grew served alone](r3-early-copies-serve-alone.md)
- [A drain that had failed could never succeed](new-failed-drain-is-remembered.md)
- [R4, O11. `status`, `node drain` and `node decommission` counted replicas that could not vote](r4-learners-count-as-votes.md)
- [R5. A few large values kept a replica from catching up](r5-large-values-stop-catching-up.md)
- [R6, K40. Followers filled their disks to the last byte, and then not even DROP worked](r6-followers-fill-their-disks.md)
- [R8. One replaced disk and two reboots stopped a range for ever](r8-replaced-disk-and-two-reboots.md)
- [R9. A cluster whose nodes all got new addresses never started](r9-all-addresses-change.md)
- [An older build opened a folder that held records it could not read](new-older-build-opens-a-newer-folder.md)
- [R11. A flipped bit in the MANIFEST made a lone node delete its rows](r11-damaged-manifest.md)
- [R12. A node that restarted soon after a DELETE never got that space back](r12-restart-forgets-garbage.md)

## Transactions

- [A deferrable unique constraint was added over duplicates](new-deferrable-unique-over-duplicates.md)
- [Other writers read a migration's index or CHECK in another way](new-writers-misread-a-migrations-expression.md)
- [An UPDATE that changed nothing was not validated, if it tested a column that was added later](new-decline-for-a-column-that-the-row-lacks.md)
- [The error of a declined addition was not validated, if a NULL or a second CHECK had a part in it](new-error-of-a-declined-change.md)
- [T2. A cursor's rows escaped validation when a statement started again](t2-cursor-rows-not-validated.md)
- [T3, T15. A discarded run left its notifications and settings behind](t3-discarded-run-leaves-traces.md)
- [T5. A lock moved a transaction from the past to the present](t5-lock-moves-past-snapshot.md)
- [T9. A wait that had timed out got its lock afterwards](t9-timed-out-wait-gets-the-lock.md)
- [T10. TRUNCATE and CREATE UNIQUE INDEX waited for an idle transaction](t10-schema-changes-wait-for-an-idle-transaction.md)
- [T11. A rolled-back ALTER SEQUENCE made the sequence repeat values](t11-sequence-repeats-after-rollback.md)
- [T13. EXECUTE was stale for a SELECT that is volatile or locks](t13-execute-is-stale.md)
- [T14. A scan ignored lock_timeout](t14-scan-ignores-lock-timeout.md)
- [T17. A foreign key became valid although a migration had made orphans](t17-valid-key-with-orphans.md)
- [T18. A materialized view was filled without the session's DateStyle](t18-refresh-ignores-datestyle.md)
- [T19. A transaction left the snapshot that it had exported](t19-exporter-leaves-its-snapshot.md)
- [T20. statement_timeout fired at a Sync that came later](t20-sync-times-out.md)
- [T21. A failed transaction kept its locks if it had ever had a savepoint](t21-failed-transaction-keeps-locks.md)
- [T22. FOR UPDATE NOWAIT failed for a row that it did not select](t22-nowait-fails-for-rows-not-selected.md)
- [T23. A migration checked its new constraint against stale rows](t23-check-on-stale-rows.md)
- [T24, R10. Idempotency keys expired when the cluster's time jumped](t24-keys-expire-early.md)
- [T25, O20. A session that read the past could write sequences](t25-sequences-written-from-the-past.md)

## Availability

- [A1. A commit across many ranges left them blocked when its region was lost](a1-wide-commit-blocks-ranges.md)
- [A2. After a failover, the limit on shipped transactions swung between too narrow and none](a2-lane-collapses.md)
- [A3, R7. Rebooted nodes said that they were ready long before they could vote](a3-rebooted-nodes-stay-in-recovery.md)
- [A6. Clients waited 12 to 24 s for an executor that had lost its majority](a6-half-cut-executor.md)
- [A7, K5, A4, A5, T7. Schema changes and setval waited 16 s for a lost node](a7-schema-changes-wait.md)

## Recorded histories

- [P1. A transfer that was sent whole starved behind interactive transactions](p1-whole-transfer-starves.md)
- [P2. pg_stat_activity and pg_locks did not answer when ranges did not](p2-diagnosis-fails-in-an-outage.md)
- [P3. A whole transaction's answers came before its 57014 or 57P03](p3-answers-before-the-error.md)
- [P4. Notifications came out of the order of their commits](p4-notifications-out-of-order.md)
- [P5. A transaction that scanned many rows starved while any row was hot](p5-wide-reader-starves.md)
- [P6. An audit entry silently left out all parameters after the hundredth](p6-audit-entry-drops-parameters.md)
- [P7. After a short loss of the network, an LSN named a moment after the session's next commit](p7-lsn-after-next-commit.md)

## SQL

- [M1, Q12. An upsert read and changed rows that a policy or a view hides](m1-upsert-reads-hidden-row.md)
- [M3. SET (a, b) = (subquery) ran the subquery once for each column](m3-subquery-ran-for-each-column.md)
- [M4. A literal that was compared with two columns kept the first one's type](m4-literal-had-one-type.md)
- [M5. An UPDATE by key evaluated a volatile condition once for all its rows](m5-volatile-condition-ran-once.md)
- [M6. A FOR loop ran its query to the end before its first lap](m6-for-loop-ran-query-to-its-end.md)
- [M7. EXECUTE, variables and held cursors kept an enum's old labels](m7-old-enum-labels.md)
- [M8. A Query that failed right after extended messages hung the connection](m8-failed-query-never-finished.md)
- [M9. A cursor outlived the EXCEPTION block that opened it](m9-cursor-outlived-its-block.md)
- [M10. A portal saw what its transaction wrote between Bind and Execute](m10-portal-saw-later-writes.md)
- [M11. ROW_COUNT was 0 after CREATE TABLE AS](m11-row-count-after-create-table-as.md)
- [M12. A `pg_lsn` in binary form lost its upper 32 bits](m12-binary-lsn-cut.md)
- [M13. A large COPY into a partition reported a foreign key's parent missing too early](m13-copy-checked-keys-too-early.md)
- [M14. PREPARE with a parameter of a composite type failed](m14-prepare-with-a-composite.md)
- [M15. A large transaction got 40001 for a write to a table that it never used](m15-large-read-conflicts-with-another-table.md)
- [Q1. A LIMIT above another LIMIT let too many rows through](q1-limit-above-limit.md)
- [Q2. UPDATE ... WHERE a unique column IN (subquery) changed no row](q2-subquery-changed-in-place.md)
- [Q3. CREATE TABLE AS copied no row if the new table had its source's name](q3-new-table-hid-its-source.md)
- [Q4, T4. SKIP LOCKED in a trigger or a function missed its statement's writes](q4-skip-locked-missed-own-writes.md)
- [Q5. ALTER COLUMN TYPE on a partitioned parent left foreign keys dangling](q5-alter-type-left-orphans.md)
- [Q6. A partitioned table's primary key admitted NULL](q6-null-in-primary-key.md)
- [Q7. SELECT INTO and one-value SQL functions ran their query for every row](q7-select-into-ran-for-all-rows.md)
- [Q8. A WITH query that was not inlined ran to its end](q8-with-query-ran-to-its-end.md)
- [Q9. `to_number` dropped digits from an amount](q9-to-number-drops-digits.md)
- [Q10. COPY loaded nothing from a file whose lines end in a carriage return](q10-copy-carriage-returns.md)
- [Q11. '30' written to an `interval day` column was stored as zero](q11-interval-literal-stored-as-zero.md)
- [Q13. CREATE DOMAIN and CREATE TYPE panicked on a name that found the new type](q13-type-finds-itself.md)
- [Q14. ROLLUP over a routine's parameter or a constant gave wrong totals](q14-rollup-of-a-constant.md)
- [Q15. The parts of one ALTER TABLE ran in the order written](q15-parts-of-alter-table.md)
- [Q16. `pg_dump` turned arrays of `char` and `bit` into arrays of one character](q16-dumped-arrays-of-char.md)
- [Q17. `pg_dump` changed the meaning of `interval` and `regclass` defaults](q17-dumped-defaults.md)
- [Q18. Triggers and cascades ran in another order than PostgreSQL's](q18-order-of-triggers-and-cascades.md)
- [Q19, T16. A commuting UPDATE evaluated SET for rows that it did not change](q19-set-ran-for-unmatched-rows.md)
- [Q20. Two different aggregates were taken for one](q20-aggregates-were-merged.md)
- [Q21. A schema before `pg_catalog` in the search path did not come first](q21-path-before-catalog.md)
- [Q22. NULLIF of a date and a timestamp returned a timestamp](q22-nullif-changes-type.md)
- [Q23. Statements that PostgreSQL accepts failed with codes other than `0A000`](q23-wrongly-refused.md)
- [Q24. Documented differences that changed the result of ordinary SQL](q24-documented-differences.md)

## Security and memory

- [S1, T1. A function that read a table, in an index or a CHECK, crashed node after node](s1-job-crashes-every-node.md)
- [S2, S15. A letter outside ASCII got a setting past its check](s2-setting-name-skips-check.md)
- [S3. A statement of 680 bytes killed a node](s3-set-of-several-columns.md)
- [S4. A caller's cursor ran with the rights of a SECURITY DEFINER function](s4-cursor-runs-as-definer.md)
- [S5, M2, S13. UPDATE and DELETE evaluated subqueries on hidden rows, and locked them](s5-read-ahead-sees-hidden-rows.md)
- [S6. SESSION_USER in a statement about roles meant the current user](s6-session-user-is-current-user.md)
- [S7. A large array or row inside a row was printed as `...`](s7-large-value-printed-as-dots.md)
- [S8. Cached DO blocks kept their plans uncounted](s8-cached-do-blocks.md)
- [S9, K14. A few bulk INSERTs killed a node](s9-bulk-inserts.md)
- [S10, K19. Other nodes' locks killed a leaseholder](s10-locks-from-other-nodes.md)
- [S11, K20. Any role could hold the catalog's lock, and so block its own REVOKE](s11-role-holds-catalog-lock.md)
- [S12. A stranger could fill the cluster's disks through the audit log](s12-strangers-fill-audit-log.md)
- [S14, O16, S21, O15. The audit log kept passwords, and a comment kept a statement out of it](s14-password-in-audit-log.md)
- [S16. Listeners' queues were bounded one by one, but not for the node](s16-listeners-queues.md)
- [S17. The names of custom settings stayed in a session uncounted](s17-names-of-settings.md)
- [S18. A role could store a huge salt, with which strangers killed any node](s18-long-verifier-amplifies-strangers.md)
- [S19. A superuser's REFRESH ignored the rights of the view's owner](s19-refresh-ignores-owner.md)
- [S20. `regionfast.ranges` and `pg_locks` showed the keys of hidden rows](s20-keys-of-hidden-rows-shown.md)
- [S22. EXPLAIN ANALYZE counted the hidden rows that match a condition](s22-explain-counts-hidden-rows.md)
- [X1. An idle transaction read new rows with rights that had been taken away](x1-old-rights-read-new-rows.md)
- [X2. Any role could turn back the checks of SECURITY DEFINER routines and policies](x2-past-revives-revoked-token.md)
- [X3. An open transaction began to read a table after the REVOKE had committed](x3-open-transaction-outlives-revoke.md)
- [X4. Some certificates that the manual says are refused logged in as admin](x4-server-certificate-is-admin.md)
- [X5. The empty password logged in, and some accepted passwords did not](x5-empty-password-logs-in.md)
- [X6. The audit log named the wrong statement for a refusal](x6-denial-logs-another-statement.md)
- [X7. Logins with an expired or a foreign certificate were not in the audit log](x7-bad-certificates-not-audited.md)
- [X8. A stranger could tell which roles exist](x8-salts-show-which-roles-exist.md)
- [X9. The alert for certificates ignored the authority's expiry](x9-expiry-ignores-authority.md)
- [X10. `restore --table` showed every tenant's rows to the application's role](x10-restored-table-is-readable.md)

## Backups, the archive and the change feed

- [O1. A few seconds of a full disk stopped the archive, and made later moments unrestorable](o1-full-disk-poisons-archive.md)
- [O2. After the wall clock had been behind for a moment, all earlier times named the wrong moment](o2-clock-behind-moves-earlier-times.md)
- [O3. An archiver that was restarted in a backlog hung for good](o3-archiver-restart-stuck.md)
- [O4. A time that the archive had not reached silently restored a much older moment](o4-fresh-time-restores-old-moment.md)
- [O5. While a publication was missing, the feed skipped its changes and confirmed them](o5-missing-publication-loses-changes.md)
- [O6. Rows were not sent if their transaction later detached, unpublished or dropped the table](o6-writes-before-ddl-are-not-sent.md)
- [O7. A rewrite sent deletions that named the wrong row, or no row](o7-rewrite-sends-wrong-deletes.md)
- [O8. Two runs of `restore --table` shared one table, and one reported a part of it as whole](o8-table-restore-twice.md)
- [O9. Two runs of `restore --at` could leave old rows, and report success](o9-two-restores-undo-replay.md)
- [O10. A large transaction in a backlog stopped the archive for good](o10-large-transaction-stops-archive.md)
- [O12. The archiver exited if its first backup failed](o12-first-backup-ends-archiver.md)
- [O13. An interrupted `restore --at latest` could not be run again](o13-restore-latest-cannot-be-rerun.md)
- [O14. After pruning, `backup list` offered moments that could not be restored](o14-list-offers-pruned-moments.md)
- [O17. Some operator commands left no entry in the audit log](o17-audit-misses-operator-commands.md)
- [O18. `restore --table` could not bring back some tables](o18-table-restore-cannot-load.md)
- [O19. An update of a very large row ended a slot for good](o19-large-row-ends-feed.md)
- [O21. After a restart, `regionfast.as_of = '-20s'` was not 20 s ago](o21-as-of-interval-after-restart.md)
- [O22, K10. Moving a unique value from one row to another stopped a PostgreSQL subscriber for good](o22-moved-unique-value-stops-subscriber.md)
- [O23. The archiver accepted a place with another cluster's segments](o23-place-with-other-clusters-archive.md)
- [O24. `key rotate` changed the key file's owner, and replaced a link](o24-key-rotate-replaces-file.md)
- [O25. After `recover`, a new table had the rows of a lost one](o25-new-table-has-lost-rows.md)
- [O26. After `recover`, indexes gave wrong answers, and REINDEX left them so](o26-indexes-wrong-after-recover.md)
- [O27. `restore --table` stopped a subscriber of `FOR ALL TABLES`](o27-table-restore-stops-subscriber.md)

## Admitted earlier, as limits or differences

- [K3, T6. Two sessions held one advisory lock](k3-two-holders-of-an-advisory-lock.md)
- [K4, T8. A deadlock through advisory locks was never found](k4-advisory-deadlock-hangs.md)
- [K6, T12. A sequence went backwards between nodes, and within one session](k6-sequence-goes-backwards.md)
- [K7. An acknowledged INSERT left no row](k7-insert-cascaded-away.md)
- [K8. `txid_current()` differed within one transaction](k8-txid-current.md)
- [K9. A domain's CHECK was silently dropped](k9-domain-check-dropped.md)
- [K11. A regular expression's groups took other text than PostgreSQL's](k11-regexp-groups.md)
- [K12. A STABLE function saw its own statement's writes](k12-stable-function-saw-writes.md)
- [K13. Small silent differences in cursors and routines](k13-small-silent-differences.md)
- [K15. CI failed wherever PostgreSQL was 15.20](k15-ci-red-on-postgresql-15-20.md)
- [K16. Two decommissions at once removed a region with no warning](k16-two-removals-at-once.md)
- [K17. Idle connections killed a node](k17-idle-connections.md)
- [K18. Time stopped although three regions of five were up](k18-time-stops-with-three-regions-up.md)
- [K23. Catching up after a wipe did not finish on a cluster that was short of CPU](k23-rebuild-on-a-starved-cluster.md)
- [K29. One session could hold all the memory for statements, and the catalog was not counted](k29-one-session-holds-the-pool.md)
- [K30. A feed or an archive that was far behind took time in the square of its backlog](k30-backlog-in-its-square.md)
- [K37. After `recover`, keys with no surviving replica stayed unavailable for ever](k37-keys-with-no-survivor.md)
- [K39. A link that broke behind a large message was found minutes later](k39-large-message-hides-a-break.md)
- [K41. One chunk of a snapshot could hold its shard for many seconds](k41-import-holds-a-shard.md)
- [K42. A client that raised `53000` narrowed a lane that others share](k42-a-client-narrows-a-lane.md)
- [K43. A foreign key's action ran as the user](k43-actions-ran-as-the-user.md)
- [K46. The temporary tables of a node that never returned had to be dropped by hand](k46-temporary-tables-of-a-lost-node.md)
- [K49. A restored folder had its copy's note of the support period](k49-copy-has-old-support-period.md)

## Found on the way

- [A table that was just filled counted as at rest, and asking took 0.75 s](new-fresh-table-counted-as-at-rest.md)
- [A node that had noticed a stop of its clock still read by its old leases](new-old-leases-after-a-noticed-stop.md)
- [A loss of power could leave a marker without its MANIFEST](new-marker-without-its-manifest.md)
- [Estimates of size raced with Pebble's compactions](new-size-estimates-raced.md)
- [The race detector crashed in a test on fake time](new-race-detector-crashed-on-fake-time.md) (fixed)
- [Four tests failed by chance](flaky-tests.md)
- [An online change that another node had removed ended with 55000](new-abandoned-change-says-55000.md)
- [An aggregate took the wrong overload of its function](new-aggregate-takes-wrong-overload.md)
- [The archiver went on in an empty folder when its disk was unmounted](new-archive-into-an-unmounted-folder.md)
- [An archive that had lost segments never became restorable again](new-archive-with-lost-segments.md)
- [A search of an array could not be cancelled](new-array-search-ignores-cancel.md)
- [A body with BEGIN ATOMIC or RETURN changed its meaning with the schema](new-atomic-bodies-were-bound-again.md)
- [A body with BEGIN ATOMIC read another table, if a WITH query had its name](new-atomic-body-and-with-names.md)
- [A table's constraints counted as part of a body that writes it](new-atomic-body-took-in-its-tables-definitions.md)
- [A backup that stalled could lack a new index, and a later moment was restored from it](new-backup-lacks-a-pending-index.md)
- [A backup that had lost a file was offered, and built on](new-backup-without-files-is-offered.md)
- [Any role could fill a node's memory with cached plans](new-cached-plans-not-counted.md)
- [A transaction that only commented on a table took its rows' locks away](new-comment-takes-locks.md)
- [Copies of indexes had other names, and a temporary table could be made permanent](new-copies-and-moves.md)
- [Two copies of an archive's place could leave a gap with no new backup](new-copies-of-an-archive-share-a-hold.md)
- [A role that may insert could kill a node with a few bytes of binary COPY](new-copy-announces-a-field.md)
- [COPY in the extended protocol committed before the client's Sync](new-copy-commits-at-early-sync.md)
- [COPY misread a last line that had no newline](new-copy-last-line.md)
- [A dump with a table of no columns did not load](new-copy-of-no-columns.md)
- [Transactions waited over 45 s on rows that many interactive transactions lock](new-crowded-rows.md)
- [A whole transaction with a cursor or a COPY answered before its 57014](new-cursor-answers-before-the-error.md)
- [A listener on a node that was cut off waited in silence](new-cut-off-listener-waits.md)
- [A sequence could repeat values after a whole cycle, or go back behind a setval](new-cycle-repeats-early.md)
- [`to_date` ignored the month if the pattern also had `DDD`](new-day-of-year-beside-a-month.md)
- [A schema change whose node died could hold its table's users for most of a minute](new-dead-changer-holds-readers.md)
- [A transaction that let a lock go and asked for it again could get 40P01](new-deadlock-after-an-unlock.md)
- [Defaults and atomic bodies could change their meaning](new-defaults-changed-their-meaning.md)
- [A row could get another default than in PostgreSQL](new-defaults-of-domains.md)
- [A deferred unique constraint could be added over duplicates](new-deferred-key-over-duplicates.md)
- [An addition's RETURNING with a lasting effect lost its row](new-deferred-returning-with-an-effect.md)
- [A caller's deferred trigger ran with the rights of a SECURITY DEFINER routine](new-deferred-trigger-ran-as-definer.md)
- [An old disk beside two hidden stand-ins could lose a commit](new-displaced-stand-ins.md)
- [Some rows, and polymorphic parameters, lost their domains](new-domains-of-rows-and-parameters.md)
- [Dropping a partition key's type left a table that nobody could read](new-dropped-type-of-partition-key.md)
- [A dump turned a body with BEGIN ATOMIC into a quoted one](new-dump-quotes-atomic-bodies.md)
- [A dump with `DEFAULT (now() AT TIME ZONE 'utc')` did not load](new-dumped-default-lacks-brackets.md)
- [An empty `--at` restored the last backup](new-empty-arguments.md)
- [A job whose function never returned kept its node from taking over any other](new-endless-job-blocks-takeovers.md)
- [A statement could commit although a function or a WITH query in it had failed halfway](new-error-of-a-write-was-put-aside.md)
- [A Bind ran the previous statement after a Parse had failed](new-failed-parse-keeps-old-statement.md)
- [A feed lost the changes of a table that had just been published](new-feed-skips-newly-published-table.md)
- [The space of a few large rows never came back](new-few-large-rows-not-collected.md)
- [A restore that was killed after its last step could not tell that it had finished](new-finished-restore-looks-failed.md)
- [A node whose links kept breaking for a moment kept its leases](new-flapping-node-keeps-its-leases.md)
- [Some short lists made plans that were huge, deep or endless](new-flat-lists-made-huge-plans.md)
- [An EXCEPTION block caught the conversion of its own RETURN](new-handler-catches-return.md)
- [A parameter of a function in SQL hid the table of the same name](new-parameter-hides-table.md)
- [Two kinds of function made huge results before they counted them](new-results-that-dwarf-their-arguments.md)
- [Any role could kill a node with one call of `pg_get_expr`](new-deep-expression-overflows-c-stack.md)
- [A slot or an archive that began before a restore into its cluster was wrong](new-followers-of-a-restore.md)
- [A trigger for `UPDATE OF` a generated column missed some of its changes](new-update-of-a-generated-column.md)
- [FOR UPDATE did not wait for FOR SHARE](new-for-share-took-no-lock.md)
- [An EXCEPTION block missed a duplicate key, if a trigger of the statement read the table](new-handler-misses-duplicate-key.md)
- [A writer that locked a row could commit a lower id behind one that shared it](new-locker-committed-behind-a-sharer.md)
- [LOCK TABLE did not wait for INSERTs](new-lock-table-let-inserts-pass.md)
- [LOCK TABLE kept out only the writers that draw a serial](new-lock-table-let-writers-pass.md)
- [A lock that had been lost could come back](new-lost-lock-came-back.md)
- [A cancellation just after a commit made its outcome unknown](new-late-cancel-left-doubt.md)
- [One forgotten folder stopped the cold start of a cluster that had been founded anew](new-forgotten-folder-stops-a-new-cluster.md)
- [FOUND and ROW_COUNT differed from PostgreSQL's in some routines](new-found-and-row-count.md)
- [A follower with a frozen disk kept in memory all that was written meanwhile](new-frozen-disk-fills-memory.md)
- [Full nodes that had rebooted did not count for a range that split off while they were full](new-full-nodes-stay-in-doubt.md)
- [Under ulimit, the gaps in the heap killed a node that was sized as the manual says](new-gaps-in-the-heap-pass-ulimit.md)
- [Some rare forms gave another result than PostgreSQL's](new-rare-forms-differ.md)
- [Under `ulimit -v`, four ordinary INSERTs killed a node](new-reserved-addresses-pass-ulimit.md)
- [One query could fill a node with compiled regular expressions](new-cached-patterns-fill-a-node.md)
- [Four small gaps in the fixes of X9, X10, S12 and P3](new-gaps-in-x9-x10-s12-p3.md)
- [A generated column got other values than in PostgreSQL when its type changed](new-generated-columns-after-retyping.md)
- [Some statements of PostgreSQL 15 did not parse, or were read as in 17](new-grammar-of-17.md)
- [A new right let a role read rows that had been deleted before it](new-grant-reaches-into-the-past.md)
- [A group that wrote a locked row without reading it was refused in every round](new-group-spins-on-a-blind-write.md)
- [GROUP BY tableoid gave NULL, windows disagreed about ties, and a function in FROM ran too often](new-grouping-windows-and-from.md)
- [Rows of half a snapshot outlived a crash, and joined a later replica](new-half-a-snapshot-outlives-a-crash.md)
- [Rows of a snapshot that a crash broke off kept their space](new-stray-rows-after-a-crash.md)
- [`recover` left keys without a range, on old news of a lease](new-recover-believes-an-old-lease.md)
- [`recover` dropped old rows that a survivor had](new-recover-drops-rows-of-a-survivor.md)
- [A replica that was stalled at a merge won every election, and stepped down at once](new-stalled-leader-passes-nothing-on.md)
- [A schema change could wait 14 s for a node that was left with one link](new-half-cut-holder-delays-changes.md)
- [A client that closed its sending side got `XX000`](new-hang-up-is-an-internal-error.md)
- [Inserts were lost at commit if a STABLE function beside them read a great deal](new-hidden-writes-were-condensed-away.md)
- [Slots, archives and incremental backups went on across `recover`, as if nothing had been lost](new-history-goes-on-across-recover.md)
- [The generator of queries never met Q1 or Q2](new-hunt-for-relatives-of-q1-and-q2.md)
- [An entry could have a lower id than earlier entries of its account](new-ids-fall-when-a-balance-comes-back.md)
- [Ids did not commit in order under a row's lock, unless the row was both read and written](new-ids-under-a-lock-without-a-write.md)
- [A power of `numeric` with an infinite operand rounded the other](new-infinite-powers.md)
- [An insert locked the hidden row that had its key](new-insert-locks-hidden-row.md)
- [Text that was taken from `json` could have a character that the value did not](new-json-escapes-became-other-text.md)
- [The keys that a statement looks up were not counted, so one SELECT could kill a node](new-keys-of-look-ups-not-counted.md)
- [One late group closed a lane, and near gateways starved far ones](new-lane-closed-by-late-group.md)
- [A large commit made its leaseholder give up, again and again](new-large-commit-stalls-its-leader.md)
- [A large commit waited for minutes on an idle node](new-large-request-dropped-in-silence.md)
- [`pg_trigger_depth()` did not count a foreign key's action](new-trigger-depth-in-cascades.md)
- [Two survivors passed a lease to and fro while its home was down](new-two-survivors-relieve-each-other.md)
- [Large commits from several nodes killed the replicas of their range](new-large-commits-from-many-nodes.md)
- [A large transaction got 40001 for a write to another table of a group](new-large-read-conflicts-within-a-group.md)
- [lastval answered for a dropped sequence, and without a privilege](new-lastval-checks-nothing.md)
- [`restore --at latest` gave an older state than the last backup](new-latest-ignores-later-backups.md)
- [`--at latest` passed over a damaged backup](new-latest-passes-over-damaged-backup.md)
- [A lease went back and forth while its home was down and a survivor had restarted](new-lease-bounces-while-its-home-is-down.md)
- [One transaction could hold a leaseholder's memory for locks against the others](new-leaseholder-memory-is-not-shared.md)
- [A decommission could leave time to a single node](new-leaver-gives-one-node-all-time.md)
- [A node did not see the memory limit of its systemd unit](new-limit-of-a-service-is-ignored.md)
- [A node that was sized as the manual says died when all its limits were reached at once](new-limits-do-not-fit-together.md)
- [A constraint whose check took over five minutes was never added](new-long-check-never-ends.md)
- [A loop's query went on after the COMMIT in its body](new-loop-query-outlived-its-commit.md)
- [A lost slot came back when `change_retention` was raised](new-lost-slot-comes-back.md)
- [Thousands of small transactions killed a node](new-many-small-sessions-kill-a-node.md)
- [A migration with no rival failed with 40001 at its first statement](new-migration-fails-for-its-role.md)
- [Renames and drops changed or broke definitions that did not name their tables](new-names-in-definitions.md)
- [Incremental backups and the archive brought notifications into a restored cluster](new-notifications-in-backups.md)
- [NOWAIT and pg_try_advisory_lock failed for a lock that had been released](new-nowait-fails-after-release.md)
- [A role could fill a node with old catalogs, by changing its password](new-old-catalogs-fill-a-node.md)
- [One open transaction could hold all of a node's memory for transactions](new-one-transaction-holds-the-memory.md)
- [Several outages and a long queue could add up to over 45 s](new-outages-and-a-queue-add-up.md)
- [In an overload, more payments waited 45 s than before the first fixes](new-overload-makes-payments-wait.md)
- [The wrong overload was called if one had a domain for a parameter](new-overloads-with-domains.md)
- [The rows that a scan had read ahead were not counted](new-pages-of-scans-not-counted.md)
- [A policy or a view judged old rows by today's date and rights](new-past-judged-by-the-present.md)
- [pg_sequences.last_value was always NULL](new-pg-sequences-last-value.md)
- [A procedure could not commit in a pipeline, and could among the statements of one Query](new-procedure-commits-in-pipeline.md)
- [An idle range that waited for the time servers to spread never went on](new-range-awaits-time-for-ever.md)
- [A window's frame over times of day counted the days of its offset](new-range-over-times-counted-days.md)
- [Rare patterns of to_char, to_number and to_date gave other results](new-rare-format-patterns.md)
- [Readers of large rows were told of an outage, with no fault](new-readers-of-large-rows-told-of-an-outage.md)
- [After `recover`, a range that was frozen for a merge never served again](new-recover-leaves-a-range-frozen.md)
- [After `recover`, a range whose last replica was out of date could stay unavailable for ever](new-recover-leaves-a-replica-in-doubt.md)
- [After `recover`, constraints, sequences and enums did not show what was lost](new-recover-leaves-doubt.md)
- [`recover` left keys without a range if a survivor had half a snapshot of them](new-recover-misses-keys-that-await-a-snapshot.md)
- [`recover` left a range in doubt if a survivor had dropped its replica](new-recover-polls-a-dropped-replica.md)
- [`recover` never ended for a range whose best log was stalled at a merge](new-recover-waits-for-a-stalled-merge.md)
- [A routine that filled a large materialized view panicked](new-refresh-in-a-routine-panicked.md)
- [A transaction could be refused for a crowd after a short wait](new-refused-after-a-short-wait.md)
- [A `regclass` literal in a default or a view followed the search path of whoever used it](new-regclass-default-follows-the-path.md)
- [A removed node stayed live for ever, and so did its locks](new-removed-node-stays-live.md)
- [Letters beyond ASCII had cases even under COLLATE "C"](new-cases-under-the-c-collation.md)
- [Some classes of regular expressions knew only ASCII](new-regexp-classes-knew-only-ascii.md)
- [`to_char` differed for negative intervals and for large floats](new-to-char-of-negative-intervals.md)
- [Renaming an enum's label left an index on its text stale](new-renamed-label-left-an-index-stale.md)
- [`cert node` changed the owner of a key, and `key new` replaced a link](new-renewed-key-changes-owner.md)
- [A replica in recovery that replayed a merge took a snapshot, and lost a split](new-replay-stalls-at-a-merge.md)
- [63 readers of wide rows killed a node](new-replies-joined-without-end.md)
- [A hot row stalled for half a minute when its executor came back](new-restarted-executor-sends-all-to-locks.md)
- [A restarted node was suspected of collecting versions that a backup or a slot still held](new-restarted-node-keeps-held-history.md)
- [A restored cluster kept the old one's temporary tables](new-restored-temporary-tables.md)
- [Changing the type of a key that others refer to stopped a PostgreSQL subscriber for good](new-retyped-parent-stops-subscriber.md)
- [ALTER COLUMN ... TYPE changed what a CHECK or an index meant](new-retyping-changed-checks-and-indexes.md)
- [A feed named rows by a text that they never had](new-rewrite-misnames-rows.md)
- [A role with no privileges could fill the disks through the audit log, and push others' entries out](new-role-floods-audit-log.md)
- [A row was sent for a publication that was made anew after it](new-row-sent-for-a-later-publication.md)
- [A new column of a row type changed what a view read](new-rows-in-views.md)
- [A payment queued for 20 s more when the executor of hot rows stopped](new-second-executor-starts-the-wait-again.md)
- [A dump lost the position of a serial column that had become an identity](new-serial-made-identity.md)
- [SET CONSTRAINTS followed a name, and not the constraint](new-set-constraints-by-name.md)
- [A setval could move its sequence back over values that others had drawn](new-setval-made-twice.md)
- [A store that never answered stopped the archive in silence](new-silent-store.md)
- [Small differences from PostgreSQL](new-small-differences.md)
- [Seven small holes in the defences](new-small-holes-in-defences.md)
- [A role was shown, and allowed, a little more than in PostgreSQL](new-small-privileges-unchecked.md)
- [A role that could only write learned a row's partition, and ran functions that it might not call](new-writers-read-without-select.md)
- [A foreign key's action changed a table that its owner might not change](new-cascade-ignored-owners-rights.md)
- [Four small silent differences that had been seen and not counted](new-small-siblings.md)
- [A row that a follower applied during a snapshot could outlive its deletion](new-row-applied-amid-a-snapshot.md)
- [A deleted row could come back on a replica that caught up while it collected](new-row-applied-amid-collection.md)
- [A deposed leaseholder could lock a row that lacked a commit, which was then lost](new-lock-from-beyond-the-lease.md)
- [A TRUNCATE during an index build left entries without rows](new-truncate-during-an-index-build.md)
- [A stalled creation moved a slot that another session was using](new-stalled-creation-moves-a-slot.md)
- [CREATE INDEX took over an unfinished index that was not the one asked for](new-create-index-takes-over-another.md)
- [A change to a partitioned table made its partitions' deferred checks early](new-deferred-checks-of-partitions.md)
- [A new row was deleted, and not refused, when a cascade removed its parent](new-parent-lost-to-a-cascade.md)
- [A snapshot that overtook a split's new half could cost that replica its rows](new-snapshot-overtakes-a-new-half.md)
- [Snapshots from past a split left the other half on one disk](new-snapshot-past-a-split-drops-a-half.md)
- [A replica was sent one snapshot after another, and never caught up](new-snapshots-sent-for-ever.md)
- [One of several equally starved survivors was judged sick](new-starved-survivor-judged-sick.md)
- [Any role saw the state and the times of other roles' sessions](new-state-of-others-sessions.md)
- [A statement trigger came due too late in a statement with WITH](new-statement-trigger-fires-once.md)
- [A stray boot made a node's next restart count as a reboot](new-stray-boot-makes-a-restart-a-reboot.md)
- [Wrong answers about subqueries, grouping sets and BETWEEN](new-subquery-columns-and-grouping-sets.md)
- [A table that `recover` had brought back could be emptied hours later](new-table-discarded-after-recover.md)
- [An entry could have an earlier clock_timestamp() than earlier entries of its account](new-times-fall-when-a-balance-comes-back.md)
- [`recover` could leave half of one catalog and half of another](new-torn-catalog.md)
- [TRUNCATE of a chosen table made two entries in the audit log, and neither said what was done](new-truncate-in-the-audit-log.md)
- [Two commands at once could leave backups that no key opens](new-two-commands-and-one-key-ring.md)
- [Two processes on copies of one folder both served and voted](new-two-copies-of-a-folder-both-vote.md)
- [A node that had been paused went on streaming from a slot that another had taken over](new-two-streams-from-one-slot.md)
- [NULL on a partition's column was refused, and a time's AT TIME ZONE had the wrong code](new-two-wrong-error-codes.md)
- [`txid_current()` fell after a restore](new-txid-falls-after-a-restore.md)
- [Two forms found the wrong type when one type hides another](new-types-that-hide-others.md)
- [Two different calls were taken for one](new-unlike-calls-taken-for-one.md)
- [Records of unlike fields were all shown as the first one's type](new-unlike-records.md)
- [USING and IN chose other types than PostgreSQL's, and a recursive term could not join an aggregate](new-using-in-and-recursion.md)
- [Volatile calls ran too often or too seldom around sorts and look-ups](new-volatile-calls-around-sorts.md)
- [A volatile function in a cursor ran when the cursor was declared](new-volatile-function-in-cursor.md)
- [A volatile function missed its statement's writes, if a STABLE one called it](new-volatile-inside-stable.md)
- [A write through a view saw its table's rows with their old columns](new-whole-row-in-written-view.md)
- [Two transactions that locked the same many ranges took a round trip for each](new-wide-lockers-take-a-trip-for-each-range.md)
- [A row that a WITH query had just written was written again, and its index was left wrong](new-with-query-wrote-the-row-first.md)
- [`\m` matched at the end of a word, and `\M` at its start](new-word-edges-on-the-wrong-side.md)
- [The wrong `keys.age` was reported as a corrupt Raft log](new-wrong-ring-looks-like-damage.md)
- [An idle range kept a removed node for ever after a split](new-young-range-is-never-forgotten.md)
- [An abort that took a proxy could overtake its prepare](new-abort-by-proxy.md)

## Suspected, and ruled out

- [Ruled out by attacks on the fixes](ruled-out/attacks-on-fixes.md)
- [Attacks on the cheaper failover](ruled-out/attacks-on-the-cheaper-failover.md)
- [Attacks on the fixes of backups and the feed](ruled-out/attacks-on-the-fixes-of-backups-and-the-feed.md)
- [Attacks on the fixes of SQL and founding](ruled-out/attacks-on-the-fixes-of-sql-and-founding.md)
- [Attacks on the fixes of time and the fast paths](ruled-out/attacks-on-the-fixes-of-time-and-fast-paths.md)
- [Attacks on the later fixes](ruled-out/attacks-on-the-later-fixes.md)
- [An attack on the fixes of the cluster, of keys and of rows](5e2a1ea6/attack-on-cluster-keys-and-rows.md)
- [Attacks on the speed work after 4d8c395d](ruled-out/attacks-on-the-speed-work.md)
- [Attacks on sorted runs, reused memory, bulletins and stopped clocks](ruled-out/attacks-on-sorted-runs.md)
- [A second attack on the SQL after 4d8c395d](ruled-out/a-second-attack-on-sql.md)
- [A reading of the fixes after ef833857](ruled-out/a-reading-of-the-last-fixes.md)
- [Attacks on loads, subscriptions and the new index paths](ruled-out/attacks-on-loads-and-subscriptions.md)
- [Built-in functions, operators and casts: a second comparison](ruled-out/built-ins.md)
- [Ruled out: how the executor reads and adds](ruled-out/executor.md)
- [Ruled out: losses and overloads](ruled-out/losses.md)
- [Ruled out by the check from outside](ruled-out/outside-check.md)
- [Ruled out: online schema changes, sequences, reruns and slots](ruled-out/online-changes.md)
- [Ruled out among locks, queues and sequences](ruled-out/queues.md)
- [Backups, the archive and the change feed: suspicions that were ruled out](ruled-out/recovery.md)
- [Replication, disks and membership: suspicions that were ruled out](ruled-out/replicas.md)
- [Ruled out: privileges, logins and memory](ruled-out/rights.md)
- [Ruled out: commits, locks, collection and the files of the log](ruled-out/transactions.md)
- [Schema changes, triggers and plans: a third comparison](ruled-out/schemas-and-triggers.md)
- [Suspicions about SQL's answers](ruled-out/sql-answers.md)
- [Values, the wire protocol and isolation: what was tried and held](ruled-out/values-and-sessions.md)
