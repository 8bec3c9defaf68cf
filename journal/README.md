# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and the wrong guesses.
Entries name code as it was called when they were written. [The models](models/README.md) that they quote can be run.

## Read these first

These twenty entries explain most of the design, in this order.

1. [Prior art, and what is different here](prior-art.md)
2. [Time from a majority of regions](time.md)
3. [Leases from support between pairs of nodes](leases.md)
4. [Elections with one candidate](elections.md)
5. [A commit in one round](commit.md)
6. [Thousands of additions a second to one row](hot-rows.md)
7. [Running a transaction whole, with its answers held back](whole-transactions-in-sql.md)
8. [Group commit for rows that are read and then written](group-commit.md)
9. [A machine that stops with its clock](stopped-clocks.md)
10. [A replica whose disk may be old](old-disks.md)
11. [A directory of ranges that is stored nowhere](directory.md)
12. [Placing replicas by consistent hashing](placement.md)
13. [One Raft log for all of a node's ranges](raft-log.md)
14. [Merging sorted runs by size](sorted-runs.md)
15. [Catching up in the bandwidth that live traffic leaves](catching-up.md)
16. [How an overload ends by itself](credits.md)
17. [A lease on the catalog](catalog-lease.md)
18. [Where a transfer's CPU goes](speed.md)
19. [The simulator, and how to know that it can fail](simulator.md)
20. [The cluster at its real size](full-size.md)

## The protocol
- [One cluster version that only rises](rolling-upgrades.md)
- [New time zones and expressions without a stop](rolling-expressions.md)
- [Draining a node behind a proxy](draining-behind-proxies.md)
- [Time from a majority of regions](time.md)
- [A machine that stops with its clock](stopped-clocks.md), [witnesses that take part in a commit](attestations.md), [leaseholders as witnesses](near-attesters.md), [far attestations](far-attestations.md), [a witness in another region](witness-in-another-region.md), and [the margins that came first](stopped-clocks-by-margins.md)
- [Leases from support between pairs of nodes](leases.md)
- [Where a lost region's leases go](spreading-leases.md)
- [Elections with one candidate](elections.md)
- [A failover with more ranges than the survivors can take at once](crowded-failovers.md)
- [A region's loss under load, second by second](loss-under-load.md)
- [A region's loss at full size](loss-at-full-size.md)
- [The main job on 50 machines](fifty-machines.md)
- [Finding out afterwards who held a lock, and what the last hour was like](after-the-event.md)
- [What made an overload feed itself](feedback-in-an-overload.md)
- [The order and share of TLS logins after a loss](logins-after-a-loss.md)
- [Keeping a storm of logins in the kernel](login-storms.md)
- [Why two simulated losses passed only narrowly](room-in-a-loss.md)
- [A transaction keeps its age at any gateway](strays.md)
- [Where the seconds of a loss go](seconds-of-a-loss.md)
- [A region's loss under TLS, seen from the clients' pools](losses-under-tls.md)
- [Less work that grows with the square of the nodes](relays.md)
- [What still grows with the number of nodes](many-nodes.md)
- [A thousand nodes, again](a-thousand-nodes.md)
- [Backing off when the network is full](congestion.md)
- [Testing our part of Raft against the library](consensus.md)
- [A commit in one round, and forgetting it afterwards](commit.md)
- [Hot rows: escrow in the leaseholder's memory, and whole rows on disk](hot-rows.md)
- [Group commit for rows that are read and then written](group-commit.md)
- [Serial ids with no trip](serial-ids.md)
- [Why transfers with serial ids stayed collapsed](groups-give-way.md)
- [Why serial ids collapsed from a cold start, and stayed slow after a loss](cold-starts-of-serial-ids.md)
- [Seldom-written tables are read with no trip](read-leases.md)
- [A trip only for a lock or the commit](fewer-trips.md)
- [An ORM's transfer in one trip and one round](orm-trips.md)
- [A unique key is checked when it is written](unique-keys-at-once.md)
- [Where a ruined transaction gets its error](housekeeping-never-fails.md)
- [Why payments on hot rows waited over 10 s](hot-rows-and-lockers.md)
- [Joint locks: a member is refused once](joint-locks.md)
- [One busy or locked account should hold up only its own payments](busy-accounts.md), the design, and which of its parts are built
- [A row's account replaces the statement's lane](rows-accounts.md)
- [A busy range is held back by itself, and its backlog waits at its clients](busy-ranges.md)
- [One deadline, and no whole transaction left in a queue](one-deadline.md)
- [What a statement sees under a lock](reads-under-a-lock.md)
- [A sequence has one holder, and the holder decides](sequences-by-region.md)
- [Hot rows that have nothing to do with each other commit apart](independent-groups.md)
- [Forty-one ways to write a transfer](other-ledgers.md)
- [An overload of the executor waits at the gateways](executor-overload.md)
- [A range accepts only what it can replicate](size-limits.md)
- [A replica whose disk may be old](old-disks.md)
- [Any two disks, with no operator](two-lost-disks.md)
- [Can a rebooted node tell that its disk is current?](telling-a-current-disk.md)
- [One rule for copies from before a cluster grew](timelines.md)
- [Two histories of a grown cluster](second-histories.md)
- [Who may take the last of a disk](full-disks.md)
- [Shrinking a cluster, and regions that nobody asked for](shrinking.md)
- [A sick node loses its leases](sick-nodes.md)
- [A starved node is told by its supply of CPU](starved-nodes.md)
- [A node that is short of CPU sheds clients before leases](shedding-clients.md)
- [Going round a broken link](detours.md)
- [A directory that is stored nowhere](directory.md)
- [Placing replicas by consistent hashing](placement.md)
- [Splitting ranges by their load, and by the regions that use them](splitting-by-load.md)
- [Moving ranges off busy nodes](balancing-load.md)
- [Knowing who is alive without pinging everyone](passive-peers.md)
- [Merging ranges in one entry, and larger ones in place](merges.md)
- [Carrying on without a majority](unsafe-recovery.md)
- [Catching up in the bandwidth that live traffic leaves](catching-up.md)
- [A second region is lost while the first catches up](second-loss.md)
- [Pacing moves for the whole cluster](pacing-moves.md)
- [A link that live traffic fills](full-links.md)
- [A lease makes the catalog part of the snapshot](catalog-lease.md)
- [Ranges check the age of a cached catalog](schema-barriers.md)
- [One-shot transactions run on the nearest replica, and are validated by value](speculation.md)
- [Who gets a lock next](lock-queues.md)
- [A lock that a client asked for never goes in silence](retained-locks.md)
- [Interactive transactions on one hot row](interactive-transactions.md)
- [Results and errors of a transaction that never commits](validating-errors.md)

## Speed
- [The leads on connectors, the operator's tools, disks and rights](leads-of-operations.md)
- [Go, and which libraries](libraries.md)
- [Where a transfer's CPU goes](speed.md)
- [An account's rows share a range](table-groups.md)
- [Fewer packets for a transfer in a large cluster](fewer-packets.md)
- [Witnesses' rounds share frames](shared-rounds.md)
- [One tick for a region's frames](ticks.md), and [longer beats with one wait fewer](longer-beats.md)
- [A transfer's CPU, after table groups](cost-of-a-transfer.md)
- [Repeated batches: trim the general path, and do not compile it](repeated-batches.md)
- [The leaseholder's memory: a cache of rows, filters for new keys, and a hash table](leaseholders-memory.md)
- [A record goes above the reads of its keys, and not of its range](read-marks.md)
- [The cost of other shapes of a transfer](other-shapes.md)
- [A short path for replication, and followers that apply late](flat-raft.md)
- [What grows with a node's data](growing-data.md)
- [No request holds a shard for long](holding-a-shard.md)
- [Dividing `kv/replica` by who owns the state](dividing-the-replica.md)
- [Dividing `kv/txn` by who owns the state](dividing-the-transaction.md)
- [What a call costs at the gateway](cost-of-the-gateway.md)
- [The gateway's cost is cold code and cold memory](cold-gateway.md)
- [A third look at the cost of a client's connection](gateway-third-look.md)
- [Dividing `sql.Session` by who owns the state](dividing-the-session.md)
- [The faults of the first outside test, and the tests that guard them](outside-test-faults.md)
- [Where a failover's seconds go](failover.md)
- [Overload ends by itself: credits from the leaseholders](credits.md)
- [Losing a region when some of the survivors are weak](weak-survivors.md)
- [A decline in two trips](declines.md)
- [Overload: a rate at the gateway, steered by the queues](overload.md) (replaced)
- [Making the collapse happen on one machine, and from a seed](simulated-overload.md)
- [A busy node replicates on a beat](the-beat.md)
- [The cost of a transfer after the beat](cost-after-the-beat.md)
- [The cost of a transfer with sorted runs](cost-with-sorted-runs.md)
- [Taking a busy node's input in batches, which was removed again](gathering.md)
- [How long should a busy node wait to fill a frame?](filling-frames.md)
- [A shared Raft log that may grow for an hour](raft-log.md)
- [What a row costs in Pebble, and finding old versions cheaply](storage-tuning.md)
- [An arena in place of the memtable, and a cheaper collection](arena.md)
- [Merging sorted runs by size, so that a cluster does not age](sorted-runs.md)
- [Pinning the indexes, so that a look-up in a large store reads one block](pinned-indexes.md)
- [Making a collection of 60,000 ranges cheaper](fewer-objects.md)
- [Blocks of rows, and less upkeep for each range](row-blocks-and-upkeep.md)
- [Bulk loads: sorted blocks in ordinary commits, and a new space for any size](bulk-loads.md)
- [Loads and schema changes that run side by side](parallel-loads.md)
- [Keeping a load's rows where nobody else can read them](load-keys.md)
- [Reports: vouchers, and sweeps of the region's own replicas](reports.md)
- [Reports: the cost of a row, and the steps that ran on one core](report-speed.md)
- [The first steps of the new data path, measured together](first-steps-of-the-new-data-path.md)

## SQL
- [Batch jobs and long reports beside payments](batch-jobs.md)
- [Locks that keep others out, at no cost where nobody takes them](turnstiles.md)
- [A queue with workers in every region](queues.md)
- [Other people's applications](other-applications.md)
- [One-shot transactions run optimistically, with their answers held back](whole-transactions-in-sql.md)
- [One array of slots, and trips as the only cost](executor.md)
- [How a SQL value is held](values.md)
- [Reading a transaction whole off the wire](wire-protocol.md)
- [Keeping one statement from killing a node](memory-limits.md)
- [Buffers and their bounds](buffers-and-their-bounds.md)
- [Work that waits for a client holds no credit and little memory](waiting-outside.md)
- [Telling a vanished client from one that pauses](vanished-clients.md)
- [A storm of new connections](connection-storms.md)
- [Priorities inside a node](priorities.md)
- [Getting PostgreSQL's answers for operators and functions](matching-postgresql.md)
- [PostgreSQL as the oracle for whole statements](sql-oracle.md)
- [Functions and triggers, over a transaction that has one version of each row](routines.md)
- [Row security, SET ROLE and materialized views](row-security.md), and [look-ups under READ COMMITTED](look-ups-under-read-committed.md), and [at the default level](look-ups-at-the-default-level.md)
- [Whose idempotency key it is](whose-key-it-is.md), and [what text of a statement is kept](what-text-is-kept.md)
- [Changing the schema of a busy table, in a transaction too](online-changes.md)
- [`RETURNING balance` without a lock](late-answers.md)
- [Revoking a privilege from a cache that has no lease](privileges.md)
- [Owners, EXECUTE, and views that hide rows](owners.md)
- [Letting an ordinary role change the schema](ordinary-owners.md)
- [How a stored expression keeps the objects that it named](stored-names.md)
- [Looking like PostgreSQL to frameworks and their tools](tools.md)
- [Notifications in the order of commits, without a queue to take turns at](notifications.md)
- [Partitions as ordinary tables, and GIN indexes as ordinary keys](partitions-and-gin.md)
- [Statistics that each node samples for itself](statistics.md)
- [A look-up relies only on the columns that it reads](column-reads.md)
- [A version for stored expressions](expression-versions.md)

## Testing and measuring
- [The faults that the manual admitted](admitted-faults.md)
- [The promises that had been weakened](weakened-promises.md)
- [The runs of the tests](test-runs.md)
- [The promises of a1363c0, one by one, with their verdicts](promises.md)
- [Every run of the benchmarks, up to 85308f66](results/2027-01-01.md)
- [Each target, and every run, at 4dcf1d8e](results/2027-01-09-targets.md)
- [cb830dda measured again, with the mended client](results/2027-01-10-mended-client.md)
- [The model after the first work on speed](results/2027-01-10-first-speed-work.md)
- [How the first fixes of cb830dda were checked](results/2027-01-10-fixes-of-cb830dda.md)
- [A recorded check of the changes after a2d16f61](results/2027-01-10-recorded-check-after-a2d16f61.md)
- [An outside check before 0.1.0](results/2027-01-10-outside-check-before-0.1.0.md)
- [The model just before 0.1.0](results/2027-01-10-model-before-0.1.0.md)
- [The model after 0.1.0](results/2027-01-10-model-after-0.1.0.md)
- [An outside check of 0.1.0](results/2027-01-10-outside-check-of-0.1.0.md)
- [A recorded check of 0.1.0, and of the builds after it](results/2027-01-10-recorded-check-of-0.1.0.md)
- [Fresh seeds from 0.1.0 on](results/2027-01-10-seeds-after-0.1.0.md)
- [Single runs that the known issues quoted at 94960018](results/2027-01-10-figures-of-the-known-issues.md)
- [A recorded check of 5e2a1ea6](results/2027-01-09-recorded-check-of-5e2a1ea6.md)
- [A recorded check of the fixes of 5e2a1ea6](results/2027-01-09-recorded-check-of-the-fixes.md)
- [A recorded check of fc9ab64e](results/2027-01-09-recorded-check-of-fc9ab64e.md)
- [A recorded test of 7500bf99 under TLS](bugs/5e2a1ea6/test-of-the-core-under-tls.md)
- [A test of drivers and connectors at 7500bf99](bugs/5e2a1ea6/test-of-drivers-and-connectors.md)
- [What the first fixes of 5e2a1ea6 cost, and how they were checked](results/2027-01-09-fixes-of-5e2a1ea6.md)
- [The model after the work on witnesses and busy accounts](results/2027-01-10-speed-after-the-safe-defaults.md)
- [Where promise 3 is still missed, at fc9ab64e](results/2027-01-09-promise-3.md)
- [Each target, met or missed, at a1363c0 or earlier](results/targets-at-a1363c0.md)
- [Bugs, one file each](bugs/README.md), and [those before a1363c0](bugs.md)
- [The simulator: what to check, and how to know that it can fail](simulator.md)
- [Testing each safety rule by itself](safety-rules.md)
- [Prior art, and what is different here](prior-art.md)
- [Trying to break the protocol's latest changes](reviewing-the-protocol.md)
- [Running real protocol code from a seed](simulated-world.md)
- [Checking hot balances from outside](outside-check.md)
- [Checking the new data path from outside](check-of-the-new-data-path.md)
- [One relay and one supervisor](one-relay.md)
- [The check of 6634b882](check-of-6634b882.md)
- [A second reading of changed tests](second-reading-of-tests.md)
- [The leads on loads, locks, queries and clients](leads-of-statements.md)
- [An audit of the tests](audit-of-the-tests.md)
- [Tests that pass in four minutes, and CI in half an hour](time-of-the-tests.md)
- [CI on a host that steals a third of the CPU](ci-on-a-busy-host.md)
- [Attacks on read marks, the beat, relays, row blocks and upgrades](attacks-on-read-marks-and-the-beat.md)
- [A load generator that can be believed](load-generator.md)
- [Measuring a transfer's cost, and other ledgers](measuring-cost-and-other-ledgers.md)
- [Load from several machines](several-load-machines.md)
- [What five separate machines showed](separate-machines.md)
- [The cluster at its real size](full-size.md)
- [Reading a row that has thousands of pending changes](hot-reads.md)
- [What one account's payments cost its leaseholder](one-account.md)
- [The share of flushes and merges rises by degrees, and the shards' profile on 50 machines](upkeep-by-degrees.md)
- [Rebuilding a node from snapshots](rebuilding.md)
- [Sending a returning node the rows that have changed](partial-snapshots.md)
- [What raises p99 while a region catches up](return-tail.md)
- [Go's garbage collector needs a spare core](collector-stalls.md)
- [What the slowest 1% of transfers wait for](tail.md)
- [The model's p99 is missed only around Go's collections](collections-and-the-tail.md)
- [Why waits are not normal soon after a loss: Go's collections](collections-after-a-loss.md)
- [A link's reader must not wait for the clients' locks](lock-convoys.md)
- [Five regions on one machine](the-relay-between-regions.md)

## The rest
- [Following the manual on a fresh clone](following-the-manual.md)
- [A log that holds nobody up](log-queue.md)
- [The changelog of the builds up to cb830dda](changes-up-to-cb830dda.md)
- [Backups from a store that forgets after five minutes](backups.md)
- [A change feed without a log to read](change-feed.md)
- [Following a live PostgreSQL](subscriptions.md)
- [Trails: the rows that a commit overwrites](trails.md)
- [Restoring any moment, and backing up only what changed](point-in-time.md)
- [Encryption at rest, under the file system's interface](encryption.md)
- [An audit log that is a table](audit-log.md)
- [Making sure that a version is raised](versions.md)
- [Indexing rows that never stand still](busy-backfill.md)
- [An index that calls a routine stores what the routine returned](entry-records.md)
- [Counting at the ranges, a millisecond at a time](counting-at-the-ranges.md)
- [Telling a dead connection from an idle one, and an old process from a new](dead-connections-and-old-runs.md)
- [Other people's ledgers: pinning the columns that an addition reads](pinned-columns.md)
- [Telling a restart from an older copy of the data folder](sync-stamps.md)
