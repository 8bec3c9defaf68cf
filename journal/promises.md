# The promises, one by one

These are the 98 promises of the customer's brief (B) and of the project's documents (D), as they stood at a1363c0.
**The list is frozen.** Weakening a document removes no row, and each broken promise is a bug, even if it is a known issue.
Where a document concedes what the brief promises, as D29 and D36 do against B3, the brief stands. A document named
without a folder is in docs/. At a1363c0, 68 were broken, 17 were kept and 13 had not been checked.
[Sixteen more](#promised-since-a1363c0) have been added since.

Somebody who wrote none of the code gave the verdicts, for dc9547d4: **95 are kept and 19 broken.** Those are B2, B3, B6, B8,
D4, D16, D18, D19, D29, D40, D58, D59, D60, D61, D63, D64, D77 and D94, each by a known issue, and D33, which was given up.

"Kept" means that the checks in its row put the promise to the test and found nothing, and that no known issue is against
it. It is no proof. The checks in the table below were all repeated on that commit. The benchmarks of losses, the twenty
restores, the PostgreSQL subscriber through faults, `clients/run.sh` and the tests that are named were not part of that check.
The limits of time in D26 have been missed on a starved machine.
[The runs](test-runs.md#the-checks-of-ef833857-595700aa-and-dc9547d4) have the commits and the seeds.

| "Checked by" | What it is |
| --- | --- |
| ledger | [`checks/run ledger`](../checks/README.md), which prints a verdict under the promise's ID |
| promises | [`checks/run promises`](../checks/README.md), with the name of a verdict or a scenario |
| verify | [`regionfast verify`](../docs/testing.md), also with `--scenario rare --with all` |
| clauses | The test in [checks/clauses](../checks/clauses/doc.go) whose name has the promise's ID |
| reproductions | The reproductions of the bugs that broke it at a1363c0, on real processes. They are not in this repository, but each bug's [page](bugs/README.md) names a test that is. They show only that those bugs are gone. |

## The brief: five promises, and three failures at scale

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| B1 | A transaction is saved once its commit is acknowledged. It survives the loss of any one region, or any two replicas of a range, and is never rolled back. | brief; README, promise 1 | kept | ledger; promises `durable`; verify; power loss; reproductions |
| B2 | Committed transactions are strictly serializable. A read sees every commit acknowledged before the read began. | brief; README, promise 2 | **broken**: [a machine that stops with its clock](bugs/y10-paused-machine-gave-stale-reads.md), [`REFRESH ... CONCURRENTLY`](bugs/new-refresh-is-two-transactions.md). No recorded load showed either | ledger; promises `strictly-serializable`, `fresh-reads`; verify; reproductions |
| B3 | After any single region fails, every range has a leaseholder in the surviving regions and accepts writes again within 10 seconds. | brief; README, promise 3 | **broken**: [short of CPU](bugs/k21-promise-3-needs-cpu.md), [just after two reboots](bugs/k33-three-replicas-gone-or-rebooted.md), [a schema change behind others](bugs/new-schema-change-slow-after-a-loss.md) | ledger; promises `recovery`; verify; reproductions |
| B4 | A range without a majority refuses or delays reads and writes. Reads are stale only when a client asks for bounded staleness, and never older than the bound. | brief; README, promise 4 | kept | ledger; promises `minority`, `staleness-bound`; verify; reproductions |
| B5 | A commit whose outcome is unknown returns an explicit ambiguous-result error. Retrying with the same idempotency key never applies the transaction twice. | brief; README, promise 5 | kept | ledger; promises `honest-errors`, `idempotency`; verify; reproductions |
| B6 | When a region dies and about 12,000 of 60,000 ranges lose their leaseholders at once, at 50,000 write transactions a second on 150 nodes, failover takes seconds and not minutes. | brief, first failure at scale | **broken**: [short of CPU](bugs/k21-promise-3-needs-cpu.md), and [some runs of 150 nodes collapsed](full-size.md) | [runs on separate machines](full-size.md); `regionfast bench failover`; reproductions |
| B7 | A leaseholder that pauses for 2 seconds, or is cut off while its clock is 300 ms off, serves no stale read and accepts no conflicting write. | brief, second failure at scale | kept | ledger; promises `pause-leaseholder`, `cut-leaseholder-with-skew` |
| B8 | A region that returns after an hour, behind on all its replicas, catches up without starving live traffic. | brief, third failure at scale; operations.md, "A node or a region comes back" | **broken**: [a return has overloaded 150 nodes](full-size.md) | promises `region-returns`, with an absence of seconds and not an hour; reproductions |

## Transactions and errors

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D1 | Any error other than `40003` or a lost connection means "not committed". That includes `40001`, `40P01`, `57P03`, `53000` and `57014`. | README, table of SQLSTATEs; sql.md, "Transactions and errors" | kept | ledger; promises `honest-errors` |
| D2 | `23505` on constraint `idempotency_key` means that an earlier transaction committed under this key. A retry of a committed transaction gets it, and never a result or an error that shows the earlier one's effects. | README; sql.md; testing.md, promise 5 | kept | ledger; promises `idempotency` |
| D3 | Idempotency keys are the rows of `regionfast.idempotency_keys`, and stay until they are deleted or `key_retention` passes. Rolling back to a savepoint does not unset one. | sql.md, "Idempotency keys"; operations.md, "Settings" | kept | ledger; reproductions |
| D4 | Every transaction is strictly serializable, whichever isolation level it asks for. | sql.md, "Transactions and errors" | **broken** as B2 is | ledger; promises; reproductions |
| D5 | The results and errors of a transaction that fails or rolls back are of one state of the database, and so are errors that an EXCEPTION block catches. A decline is one that some serial order gives. | sql.md, "Transactions and errors"; architecture.md, "Failed transactions" | kept | ledger |
| D6 | When a whole transaction that writes ends in `40003`, `57P03`, `53000` or `57014`, that error comes in place of its first answer. | sql.md, "Transactions and errors" | kept | ledger; reproductions |
| D7 | Additions that commute give the result of running them one by one. A CHECK bound is never broken, and `RETURNING` gives exactly what it would had all taken turns. | sql.md, "Let additions commute"; architecture.md, "Hot rows" | kept | ledger; promises `declines`; reproductions |
| D8 | A speculative transaction never shows a result, a notice or an error that rests on an outdated row. | sql.md, "Transactions that read before they write" | kept | ledger; reproductions |
| D9 | Transactions that are shipped and commit in groups have the results and errors of a serial order, each with its own role, settings and `now()`. | sql.md, "Hot rows" | kept | ledger; verify |
| D10 | A member of a group that fails, is cancelled or loops for ever does not fail or hold up the others. A range that stops answering costs groups on other rows 0.3 s once. | sql.md, "Hot rows" | kept | ledger; clauses (not the 0.3 s) |
| D11 | A transaction is atomic, across ranges, tables and indexes. What ROLLBACK, ROLLBACK TO SAVEPOINT or an EXCEPTION block undoes leaves no trace. | sql.md, first line; architecture/commit.md | kept | ledger |
| D12 | A query through a secondary index gives what the table holds, after inserts, updates, changes of key and deletes. | sql.md, first line | kept | ledger; reproductions |
| D13 | Primary keys, unique indexes, CHECKs and foreign keys hold in every committed state, and a violation is reported only if some serial order gives it. | sql.md, first line, and "Transactions and errors" | kept | ledger; reproductions |
| D14 | Splits, merges, homes and table groups change no answer. | sql.md, "Placement" and "Table groups" ("No answer changes") | kept | ledger |
| D15 | Partitions by range, list and hash work as in PostgreSQL, and a row hashes to the same partition. | sql.md, "Partitions" | kept | ledger (hash partitions); the SQL scripts; reproductions |
| D16 | With no fault and no overload, no client gets `40003` or `57P03`, and no statement hangs. Errors are only the documented ones. | README, table of SQLSTATEs; testing.md, "Also" | **broken**: [a large commit on a slow link](bugs/new-large-commit-blocks-link.md), [stalls seen once](bugs/k28-stalls-seen-once.md) | ledger; verify; reproductions |
| D17 | A read under `max_staleness` sees one consistent snapshot. A transaction that writes, and a SELECT that locks rows or calls a volatile function, is never stale. | sql.md, "Transactions and errors" | kept | ledger; promises `staleness-snapshot`; reproductions |
| D18 | Results, errors and error codes are PostgreSQL 15's, but for the listed differences. Whatever is lacking fails with `0A000`, names the feature and changes nothing. | sql.md, first paragraph | **broken**: [wrong codes](bugs/k44-wrong-codes-and-early-checks.md), [the catalog](bugs/new-descriptions-differ.md), [look-ups that wait](bugs/new-look-up-waits-for-rows-not-selected.md) | the SQL scripts, which hold PostgreSQL's answers; reproductions |
| D19 | A transfer that is sent whole commits in one round across the WAN, also if it reads and has no rival. | README; sql.md, "A transfer in one round" | **broken**: [with a `serial`](bugs/new-serial-costs-two-trips.md) | clauses |
| D20 | Functions, procedures, triggers and domains run in the caller's transaction, as in PostgreSQL. EXCEPTION catches neither conflicts, nor a used idempotency key, nor a cancellation, nor `0A000`. | sql.md, "Functions, triggers and domains" | kept | ledger; reproductions |
| D21 | Hanging up cancels the running statement within half a second. `statement_timeout`, `lock_timeout`, cancel requests and `idle_in_transaction_session_timeout` work as in PostgreSQL. | clients.md, "What differs"; diagnosis.md | kept | clauses; reproductions |
| D22 | The listed drivers, ORMs and tools work, and a plain `pg_dump` loads both ways between Regionfast and PostgreSQL. | clients.md, "What is tested" | kept | `clients/run.sh`; reproductions |

## The schema

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D23 | DDL is transactional: a migration happens entirely or not at all, and others see nothing of it before its commit. | sql.md, "Changing the schema" | kept | ledger; verify |
| D24 | A transaction sees the whole schema as of its own timestamp: tables, views, functions, types, roles, privileges and missing names. That holds for prepared statements and stale reads too. | sql.md, "Changing the schema" | kept | ledger; verify; reproductions |
| D25 | An index or a constraint that is built online is true once it is published. | sql.md, "Changing the schema"; architecture/schema-changes.md | kept | ledger; reproductions |
| D26 | CREATE INDEX, ADD CONSTRAINT, VALIDATE CONSTRAINT and SET NOT NULL cost the table's other users nothing. The quick changes make the table wait for one commit, about 0.4 s. | sql.md, table in "Changing the schema" | kept | clauses |
| D27 | After a schema change fails with any error but `40003` or a lost connection, nothing of it is left. A failed CREATE INDEX CONCURRENTLY leaves no invalid index. | sql.md, "If its node dies" and "Where we differ" | kept | ledger |
| D28 | If its node dies, a migration is undone and its tables are open again within seconds. A statement by itself is taken over within about twenty seconds, and finished or removed. | sql.md, "If its node dies" | kept | ledger; clauses; reproductions |
| D29 | For about 17 s after a node is lost, schema changes and `setval` wait. Other statements do not. A node that stops on SIGTERM delays none. | README, "Not there yet"; sql.md, "Changing the schema" | **broken**: [one waited 17.9 s](bugs/new-schema-change-slow-after-a-loss.md), where the manual now says about 5. `LOCK TABLE` may now wait as a schema change does, about 3 s | ledger; clauses; reproductions |
| D30 | Schema changes wait for no open transaction, or for a second or two at most. Statements that use what is being changed wait for that commit, and no others do. | sql.md, "Changing the schema" | kept | clauses; reproductions |
| D31 | A node that has not reached the catalog's range for 14 s fails every statement that names a table with `57P03`. `SELECT 1` and `regionfast.nodes` still work for `admin`. | sql.md, "Changing the schema" | kept | clauses |
| D32 | A change that rewrites a table, `place_with`, `place_apart`, ATTACH and DETACH keep every row, and ROLLBACK undoes them. | sql.md, "Changing the schema", "Table groups", "Partitions" | kept | ledger; clauses |
| D33 | Readers never wait for REFRESH MATERIALIZED VIEW. By itself it reads a snapshot, and conflicts with no writer that does not read the view. | sql.md, "Materialized views" | **broken** on purpose: [readers wait unless it is `CONCURRENTLY`](bugs/new-refresh-is-two-transactions.md), for the sake of D91 | clauses |

## Locks and sequences

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D34 | Of two transactions that both think they hold a `pg_advisory_xact_lock`, only one commits. Advisory locks are exclusive across the cluster. | sql.md, "Where we differ" | kept | ledger; reproductions |
| D35 | A row's lock survives lease transfers, splits and merges. If it is lost and another transaction writes the row, the holder gets `40001`. | sql.md, "Locks" and "Where we differ" | kept | ledger |
| D36 | Locks go to the oldest transaction, a client that retries keeps its place, and no lock outlives its transaction. Twenty clients on four rows wait up to 10 s across a failover. | sql.md, "Locks"; README, "Not there yet" | kept | ledger (not the order of the queue); `regionfast bench locks`; reproductions |
| D37 | `SKIP LOCKED` gives each row to one worker, and the workers of a queue do not conflict. | sql.md, "Where we differ" | kept | ledger; reproductions |
| D38 | A sequence's values are unique across all nodes. `setval` and RESTART take every node's block away. | sql.md, "Where we differ" | kept | ledger; reproductions |

## The change feed

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D39 | A feed has whole transactions in commit order, and nothing that was rolled back. | change-feed.md | kept | ledger; verify; reproductions |
| D40 | A consumer can reconnect to any node, after any fault, and misses nothing. It may get again what it had not confirmed. | change-feed.md | **broken** [if all folders are put back and a second reader uses the slot](bugs/new-consumer-skips-after-folders-are-put-back.md) | ledger; verify; reproductions |
| D41 | A change arrives a little over two seconds after its commit. The feed sends something every second, and a node that is cut off ends its stream after about 10 s. | change-feed.md | kept | clauses |
| D42 | A subscriber copies the tables as of one moment, and follows the feed from exactly there. PostgreSQL's subscriber, Debezium and `pg_recvlogical` work. | change-feed.md | kept | verify; a PostgreSQL subscriber through faults; reproductions |
| D43 | A slot that falls behind by more than `change_retention` is lost, says so, holds nothing back and gives `55000`. Missing history is an error, never silence. | change-feed.md, "Slots"; architecture/history.md | kept | clauses |
| D44 | One session at a time streams from a slot. After its node has died, the next waits up to five seconds. | change-feed.md, "Slots" | kept | clauses |

## Notifications

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D45 | A listener on any node gets the notifications of all nodes, once each, after their commits and in the order of those. After `40003` they are sent just if the transaction committed. | sql.md, "LISTEN and NOTIFY" | kept | ledger; reproductions |
| D46 | No notification is silently lost. The connection ends with `53000` instead, if 32 MiB wait or its node cannot poll for a minute. | sql.md, "LISTEN and NOTIFY" | kept; a listener that does not read may see only the end of its connection | ledger; clauses |

## Backups, the archive and reads of the past

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D47 | A backup, full or incremental, is the whole database as of one moment, taken while it is in use: tables, sequences, roles, idempotency keys, settings, splits, homes and table groups. | operations.md, "Backups"; sql.md, "Table groups" | kept | clauses |
| D48 | A backup fails rather than be wrong, and then leaves no manifest. `backup` refuses a place that holds another cluster's backups. | operations.md, "Backups" | kept | clauses; reproductions |
| D49 | `backup verify` reads every file that a restore would need. A restore checks every file first, shows no table until all are whole, and can be run again if it is interrupted. | operations.md, "Backups" | kept | clauses; reproductions |
| D50 | With `--direct`, a folder that only looks shared is noticed, and if a node dies the one at `--host` does its share. | operations.md, "Backups" | kept | clauses |
| D51 | The archive copies every change, is at most about four seconds behind, turns to another node if its own dies, and goes on where it was after a stop. Two may write to one place. A gap is reported. | recovery.md, "Keep an archive" | kept | clauses; twenty restores through faults; reproductions |
| D52 | `restore --at` gives whole transactions and a state that the database really had, with the tables, roles, sequences and idempotency keys of that moment. A moment that the archive lacks is refused. | recovery.md | kept | clauses; twenty restores through faults; reproductions |
| D53 | `restore --table` brings back one table's columns, primary key and rows while the cluster is in use, also a dropped table, and shows it only once it is whole. | recovery.md, "Bring one table back" | kept | clauses; reproductions |
| D54 | `regionfast.as_of` reads the database as it was, within `version_retention`. A table that has been created, altered or truncated since, or a collected time, is refused with `72000`. | recovery.md, "Read the past" | kept | ledger; reproductions |
| D55 | An LSN is exact: `pg_current_wal_lsn()` names a moment after every acknowledged commit, and before all that the session does next. A time is off by at most the wall clock's error and about 150 ms. | recovery.md, "How exact a time is" | kept | ledger; reproductions |

## Operations, faults and sick nodes

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D56 | No node exits unasked, panics or reports a replica that disagrees. SIGKILL is always safe. | testing.md, "Also"; operations.md, "Routine work" | kept | ledger; verify; reproductions |
| D57 | Wall clocks may be wrong by any amount, and may jump. Only `now()`, the logs and certificates use them. | guarantees.md; operations.md, "Clocks" | kept | ledger; promises `clock-steps`; reproductions |
| D58 | With at most two of a range's disks lost or put back to older copies at once, nothing is lost and the range recovers by itself. The same command line restarts a node with an intact, old or empty folder. | guarantees.md; operations.md, "A disk is an old copy" | **broken**: [if other machines reboot too](bugs/k33-three-replicas-gone-or-rebooted.md), [as a cluster grows](bugs/new-old-voters-return-after-a-restart.md) | ledger; promises `wipe-disk`, `rollback-disk`; verify; reproductions |
| D59 | Five regions survive the loss of any two, also while another catches up. Three regions survive the loss of one. | operations.md, "Deploying five regions", "A region dies" | **broken**: [if the region that catches up has only just rebooted](bugs/k33-three-replicas-gone-or-rebooted.md) | ledger (two of five only); reproductions |
| D60 | With a majority lost, statements fail with `57P03` and nothing is lost. Service resumes by itself when the regions return, and within 20 s of a restart of everything. | operations.md, "A majority is lost"; testing.md, "Also" | **broken**: [one stall, not explained](bugs/k28-stalls-seen-once.md) | ledger; verify; reproductions |
| D61 | After any faults the cluster settles by itself: every range is healthy, with a replica in each region and its lease at home, and every node commits. | testing.md, "Also"; operations.md, "When something breaks" | **broken**: [with three replicas gone, hidden or rebooted](bugs/k33-three-replicas-gone-or-rebooted.md), [as a cluster grows](bugs/new-old-voters-return-after-a-restart.md) | ledger; promises `settles`; verify; reproductions |
| D62 | If one link fails, the two nodes talk through a third, and commits go on. | architecture/recovery.md; testing.md, bridge partition | kept | ledger; reproductions |
| D63 | An overloaded node makes transactions wait and refuses some with `53000`. It keeps its leases, and the overload ends by itself. At 70% of the peak the cluster recovers from a region's loss by itself. | operations.md, "A node is overloaded"; architecture/overload.md | **broken** in its last sentence: [with two cores a region](bugs/k21-promise-3-needs-cpu.md), near 70% of the peak, the backlog often stayed until the region was back | ledger; [benchmarks](results/2027-01-02-losses.md); reproductions |
| D64 | A sick node (cannot replicate, disk full, slow disk, slow network, short of CPU) gives up its leases within ten seconds, is shown as sick, and answers 503. Leases return after the cause has gone. | operations.md, "A node is sick" | **broken**: [some sick nodes are missed](bugs/k38-some-sick-nodes-are-missed.md), [lossy links](bugs/new-lossy-links.md) | clauses (a full disk, and short of CPU) |
| D65 | A node whose disk is nearly full refuses new rows with `53100`, still runs DELETE and DROP, and takes rows again once there is room. Clients see `53100` only when most of a range's disks are full. | operations.md, "A disk fills" | kept | clauses; reproductions |
| D66 | A node with a damaged disk exits and names the file. A replica that disagrees with the majority is found, drops its rows and is rebuilt. | operations.md, "A disk is damaged", "A replica disagrees" | kept | verify (a damaged disk only); reproductions |
| D67 | SIGTERM hands leases over and exits. `node drain` refuses if the cluster cannot spare the node. | operations.md, "Routine work" | kept | ledger; promises `kill-nodes`; clauses; reproductions |
| D68 | `init` returns only once the cluster could lose a region. A second `init` fails and changes nothing. A node with an emptied folder and `--join` never founds a new cluster. | operations.md, "Deploying five regions" | kept, unless `init` is given `--alone` | clauses |
| D69 | Nodes can be added, decommissioned and replaced, and regions accepted and removed, while serving. Lowering safety needs `--accept-reduced-safety`. A dead node's replicas are rebuilt after `dead_node_delay`. | operations.md, "Routine work" | kept | clauses; reproductions |
| D70 | `regionfast recover --accept-data-loss` makes ranges without a majority carry on from their best replica. Ranges that have a majority keep it. | operations.md, "A majority is gone for good" | kept | clauses; reproductions |
| D71 | `status`, `node list`, the console, `/health/ready`, `pg_stat_activity` and `pg_locks` tell the truth, and answer when ranges do not. | operations.md, "Watching it"; diagnosis.md | kept | clauses (sick nodes only); reproductions |
| D72 | Every node obeys a setting within a few seconds. Defaults for roles and databases apply to new sessions, and `CONNECTION LIMIT` and `VALID UNTIL` hold across nodes. | operations.md, "Settings"; diagnosis.md, "Limits" | kept | clauses |
| D73 | Ranges need no care: they split above 512 MiB or 500 requests a second, small cold ones merge, and leases follow homes and traffic. Space comes back after DROP, and after `version_retention` for deleted rows. | operations.md, "Where ranges go", "A disk fills" | kept | clauses (not the split by size); reproductions |
| D74 | Nodes can be upgraded one at a time. Nodes with no protocol in common refuse each other, and a binary that cannot read a folder leaves it untouched. | operations.md, "Upgrading" | kept between builds that share a protocol. 85308f66 and earlier ones share none with this one, and are replaced all at once. [There is no way back to them](bugs/new-older-build-opens-a-newer-folder.md) | clauses; `TestReleases` |

## Limits

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D75 | Sessions hold at most half of `--memory`. A statement that needs more fails with `53200`, and the node stops the largest sessions before it runs out. A payment does not fail because another session took the rest. | sql.md, "Limits" | kept | clauses; reproductions |
| D76 | A transaction over 192 MiB fails with `54000`, and what is nested too deeply with `54001`. A million small rows fit. A value or a message may take 64 MiB, and a key 8,191 bytes. | sql.md, "Limits"; clients.md | kept | clauses; reproductions |
| D77 | A bulk load or a large scan holds up other work for only a short time. Results stream. | operations.md, "Large transactions"; sql.md, "Limits" | **broken**: [a large commit on a slow link](bugs/new-large-commit-blocks-link.md) | clauses |
| D78 | A node takes 20,000 sessions. | clients.md, "What differs" | kept | clauses (19,500, which the limit on files allowed); reproductions |

## Security

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D79 | A node refuses to listen beyond loopback without `--certs` or `--insecure`. With `--certs`, nodes, operators and SQL clients need TLS and a certificate or a SCRAM password. Connections that have not logged in are bounded. | SECURITY.md; operations.md; clients.md, "Logging in" | kept | clauses; reproductions |
| D80 | Only a node's certificate is a node's, and only `admin`'s or a node's may run operator commands, take a backup or restore one. The console and `/debug/pprof/` need a login. `/health` and `/metrics` have no rows in them. | operations.md; SECURITY.md | kept | clauses; reproductions |
| D81 | A role cannot exceed its privileges on tables, views, sequences and routines. Only superusers change the schema, roles, privileges, placement and settings. | SECURITY.md; clients.md, "Logging in" | kept | clauses; reproductions |
| D82 | A revocation, or a new password, holds on every node as soon as it commits, for stale reads too. | clients.md, "Logging in"; SECURITY.md | kept | verify; clauses; reproductions |
| D83 | Row security is PostgreSQL's, and a `security_barrier` view hides its rows. SECURITY DEFINER routines and views run as their owners. | clients.md, "Logging in" | kept | clauses; reproductions |
| D84 | Using an idempotency key needs INSERT on `regionfast.idempotency_keys`, which allows nothing else. Keys of ranges and locks show only to those who may read the table. | clients.md; sql.md, "Table groups"; diagnosis.md | kept | clauses; reproductions |
| D85 | Logins, refusals and changes of privileges are logged. Passwords never are, in the log or the audit log. | clients.md, "Logging in"; audit-log.md | kept | clauses; reproductions |
| D86 | With `--encryption-key`, a folder's rows, log and received data are encrypted, and only `identity.json` is plain. With a wrong key, or none, the node exits and changes nothing. | encryption.md | kept | clauses |
| D87 | In an encrypted place only the names and sizes of files show, and backups are authenticated. Rotating a key loses nothing. | encryption.md | kept | clauses; reproductions |
| D88 | An audit entry of kind `write`, `schema`, `privileges` or `setting` exists if and only if its statement committed, once however often it was retried, also through views, functions, triggers and foreign keys. | audit-log.md, "What you can rely on" | kept | ledger; reproductions |
| D89 | Nobody can insert into, update or truncate the audit log, a deletion from it leaves an entry, and only superusers and grantees read it. Its role is the one that logged in. | audit-log.md | kept | clauses |
| D90 | A renewed certificate is used within a second, and replacing the authority shuts out the old certificates. | operations.md, "Routine work", "Replacing the authority" | kept | clauses |

## Promised since a1363c0

A row that names only `Test...` has been checked by its authors' tests, and not from outside.

| ID | Promise | Where | Verdict | Checked by |
| --- | --- | --- | --- | --- |
| D91 | A plain REFRESH that is sent by itself is serializable. The view's readers wait for it, and the tables' writers do not. | sql.md, "Materialized views" | kept | clauses |
| D92 | A machine that stops with its clock for up to 300 ms gives no stale read. No stop of under a minute loses a commit. | guarantees.md | kept | reproductions; `TestAFrozen...` in `sim` |
| D93 | A sequence's value is above those of all transactions that committed before its statement began. Transactions that call `nextval` after taking one lock commit in the order of their values. | sql.md, "What a sequence promises" | kept | verify `ids`; reproductions |
| D94 | A busy `bigserial` adds no trip to a transfer, and additions before it go on commuting. | README; sql.md, "What `nextval` costs" | **broken** [as a load begins, and above its peak](bugs/new-serial-costs-two-trips.md) | clauses (D19) |
| D95 | A read of a table that is seldom written takes no trip, and is as fresh as any other. The next write waits for up to a second. | sql.md, "Transactions that are sent one statement at a time" | kept, but for the stops of B2 | verify `rates`; `TestASeldomWrittenRangeIsReadWithNoTrip` |
| D96 | A batch job that is sent whole finishes on a busy table, and is serializable. Only those wait whom the manual names. | sql.md, "Batch jobs" | kept | clauses; reproductions; `TestABatchJobStopsNoMoreThanItMust` |
| D97 | A report reads one fresh snapshot, also from its own region's replicas, on many cores and when it spills. It keeps that for up to `snapshot_retention`. | sql.md, "Reports" and "Batch jobs" | kept | clauses; `TestSweepsAndSpillsChangeNoAnswer`; `TestALongTransactionHoldsItsSnapshot` |
| D98 | A load is atomic, and one that fails leaves nothing. A COPY into an empty table, an index build and a rewrite may have any size. The feed and backups have a load whole. | loading.md | kept; nothing near 30 TB was tried | verify `loads`; reproductions; `TestALoadTakesMoreThanTheNodesMemory`; `TestABackupHasALoadWholeOrNotAtAll` |
| D99 | An index or a constraint on a table at rest is one commit. If its node dies first, nothing is left. | sql.md, "Changing the schema" | kept | clauses (D28) |
| D100 | A subscription applies each change exactly once, shows only states that the source has had, and goes on if its node dies. | migrating.md | kept | `TestASubscriptionOutlivesItsWorker`; `TestNobodySeesAPartOfATransactionThatExceedsOneCommit`; `TestTheGuideToMigratingWorks` |
| D101 | A feed has every change, even one that its own transaction or group overwrites. | change-feed.md | kept | reproductions; `TestTheFeedHasWhatATransactionHasOverwritten` |
| D102 | Workers in every region get jobs from a `SKIP LOCKED` queue. A queue for a lock is at most 20 s long. | sql.md, "Where we differ" and "Locks and deadlocks" | kept | reproductions; `TestAQueueThatWouldTakeAMinuteRefusesItsLastClients` |
| D103 | An owner that is no superuser can run its own migrations, and gains no other right by that. This replaces the last sentence of D81. | clients.md, "Logging in" | kept | `TestADefinitionGivesItsOwnerNoNewRights` and its neighbours |
| D104 | The folders, backups and archives of released builds open whole. Indexes whose expressions now give other results are rebuilt. | CHANGELOG.md; operations.md, "Upgrading" | kept | clauses (D74); upgrades of killed folders, backups and archives; `TestReleases` |
| D105 | A cancel request works whichever node it reaches. | CHANGELOG.md | kept | reproductions; `TestACancelRequestMayComeToAnyNode` |
| D106 | Slow statements are logged. Ranges show their load, and metrics show sessions, errors, and the lag of slots and backups. | diagnosis.md | kept | `TestSlowStatementsAreLogged`; `TestEveryNodeShowsARangesLoad`; `TestMetrics...` |
