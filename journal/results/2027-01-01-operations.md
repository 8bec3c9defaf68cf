# Runs of 1 January 2027: the change feed, the archive and encryption

Five nodes on one machine with 32 virtual CPUs, over the [five regions' round trips](../../docs/benchmarking.md#the-five-regions).
Each run had 16 or 8 of those CPUs to itself, unless it says otherwise, and the other 16 were busy with builds and tests.
The steps are short, and there are few runs. Every run is listed. Each commit is named as it landed, and some binaries
were built just before it was rebased.

| | Required | Measured at 3,000 transfers/s |
| --- | --- | --- |
| A feed of the ledger's tables | keeps up; p99 within 3 s | p99 2.5 and 2.7 s |
| The transfers' p99 with that feed | at most 10% more | 164 and 166 ms, against 168 and 162 |
| The same while a region is lost and returns | the copy equals the database | it does; the feed was up to 7.2 s behind |
| The archive | at most 10 s behind | 6.8 s, through the loss of its node's region |
| A restore to a chosen moment | passes the ledger's check as of then | it does |
| Encryption at rest | at most 10% more CPU | 1.40 ms a transfer, against 1.42 |
| With none of these switched on | no slower | 0.1% of a node's CPU; no difference shows between builds |

## A feed, at 95deb62

```
P="--cores-per-region 2 --ranges 60000 --memory 4GiB"
regionfast bench ledger $P --seed 1 --rate 3000,3000,3000,3000,6000,6000 --duration 12s --feed
```

| Rate | Feed | Transfers' p50, p99 (ms) | CPU for each (ms) | Until the feed had it: p50, p99, max (s) | Backlog sent at |
| --- | --- | --- | --- | --- | --- |
| 3,000 | no | 82, 168 | 1.84 | | |
| 3,000 | yes | 83, 164 | 1.77 | 2.15, 2.65, 2.79 | 27,900/s |
| 3,000 | no | 78, 162 | 1.69 | | |
| 3,000 | yes | 86, 166 | 1.86 | 2.19, 2.51, 2.64 | 23,700/s |
| 6,000 | no | 101, 334 | 1.09 | | |
| 6,000 | yes | 106, 372 | 1.12 | 2.54, 4.25, 4.47 | 21,300/s |

6,000/s was not held, so the peak is below it and 3,000/s is a little over half. At 6,000/s the feed kept up, but missed
3 s, and its node spent 0.34 cores on it. The delay counts from when a transfer was due. The last column is a second
feed, which sent the whole step once the load had stopped.

**A second run, at d2fff38 with `--seed 2`, was spoilt.** The machine's host was short of CPU: a few minutes later
it took 40% of the time away. The transfers' p99 was 1,522 and 409 ms without a feed, and 459 ms with one. The run was
stopped in its fourth step, so it has no check and no delays.

## A region is lost and returns, at 9757dac

The consumer and the archiver both begin at us-east.

```
regionfast bench ledger $P --seed 1 --rate 3000 --duration 25s --feed --archive --lose us-east --lose-for 10s --no-sweep
```

- The copy equalled the database: 84,558 transfers, none torn or sent twice, after one reconnection. They arrived after
  2.2 s at p50, 6.9 s at p99 and 7.2 s at most. The next node first waits 4 s for the dead one's claim on the slot.
- The archive was at most 6.8 s behind.
- The middle of the step was restored by its wall-clock time into ten new nodes, in 32 s. Its 48,111 transfers passed the
  check. Every transfer acknowledged before the moment was there, and none that was due after it.
- No transfer failed, and the longest waited 2.8 s. A second feed sent the step at 27,400/s.

An earlier run of this, at 95deb62 and for 30 s, ran out of time during its restore, and so printed no figures.

These runs had a light load (`--accounts 20000 --ranges 100 --rate 200`), on CPUs that were shared with other work. In
all of them the restored moment passed, and in those with `--feed` the copy did.

| Build | us-east is | The archive was at most behind | The feed's longest delay |
| --- | --- | --- | --- |
| 95deb62 | killed for 6 s | 16.1 s | 6.6 s |
| with segments of 2 s, and no `--fallback` | killed for 6 s | 11.6 and 13.7 s | 5.9 s |
| d2fff38 | cut off for 25 s | 7.6 s | 14.5 s |

[The journal](../point-in-time.md#the-archive) says why the first were so far behind.

## A long backlog

One node with `--memory 4GiB`, on shared CPUs. Transactions of 1,000 rows with random keys went into one table while a
slot waited. Then `pg_recvlogical --start --endpos LSN -o proto_version=1 -o publication_names=p` read them.

| Backlog | Before 9757dac | At 9757dac |
| --- | --- | --- |
| 1 million rows | 10.9 s | 5.8 s |
| 8 million rows | 169 s | 52 s |

A stopped archiver worked off 2.5 million such rows in 20 s. An `UPDATE` of 700,000 rows in one transaction put the
archive 16 s behind, before 0a0f522; that was not measured again. Nothing larger has been tried.

## Encryption at rest

At 9757dac. A plain and an encrypted cluster ran side by side on 8 CPUs each, and then changed places.

```
regionfast bench ledger --accounts 200000 --ranges 2000 --memory 2GiB --seed 1 --rate 3000,3000 --duration 10s \
    --node-env REGIONFAST_ENCRYPTION_KEY=$PWD/data.key
```

| | CPU for a transfer, in four steps (ms) | p99 (ms) |
| --- | --- | --- |
| Plain | 1.43, 1.40, 1.41, 1.43 | 159 in all |
| Encrypted | 1.40, 1.47, 1.37, 1.35 | 158 to 159 |

In the encrypted nodes' profiles, encrypting and writing took 2.3% of the CPU. The data fitted in the cache, so the cost
of decrypting what is read from the disk is not in these figures.

## With nothing switched on

In the plain nodes' profiles above, all the code of the audit log, the statistics, the holds and the reading of changes
took 0.12% of the CPU.

Two commits touch a transfer's path: 98e2d7f has each range note its last write, and a0dbdc3 adds the audit log and the
statistics. Each ran beside its parent, as above but with `--bin` and steps of 8 s. These runs were spoilt by the host
too: every p99 was between 300 and 1,200 ms. So only their CPU says anything, and that little.

| CPU for a transfer (ms) | Its parent | The commit |
| --- | --- | --- |
| 98e2d7f | 1.30, 1.44, 1.42, 1.27 | 1.39, 1.27, 1.26, 1.41 |
| a0dbdc3 | 1.29, 1.20 | 1.28, 1.20 |

## Checks on real processes

These ran on shared CPUs, and `verify` with `--untimed`.

| Check | Result |
| --- | --- |
| `verify --duration 4m --seed 3`, at 2579b1c | every promise kept; the feed had 2,232 transactions |
| `verify` with six scenarios of kills, cuts and pauses, at 786d0c1 | every promise kept |
| `verify` with seven scenarios and encrypted folders, torn logs and flipped bits among them, at dd00f9b | every promise kept |
| `verify` of a build whose followers ignore their closed timestamp | the feed's check fails, as it should |
| `verify` of a build whose slots confirm all that was sent | it passed at first; since 786d0c1 it fails, as it should |
| A PostgreSQL 15 subscriber, with TLS and encrypted folders, while its region was killed, and while its next node was frozen for 12 s | its copy equalled the database |
| The same through truncations, rewrites, changes of table groups, and one `UPDATE` of 700,000 rows | its copy equalled the database |
| That subscriber, disabled for longer than `change_retention` | the slot is `lost`, the hold ends, and the subscriber logs why |
| `clients/run.sh subscriber pg_recvlogical debezium` | passed |
| Five moments between such schema changes, restored from incremental backups and the archive | each equalled the database of its moment |
| A wrong `UPDATE` under load, undone by [the guide's commands](../../docs/recovery.md#read-the-past) while a region was down | every balance agreed with its entries, and the audit log named the role |
| A wrong key and no key, for a node and for `backup`, `archive`, `restore` and `backup list` | each said so; the node's files were unchanged |
| A backup by eb4638d, restored by 50266d1 | the schema and the rows were the same |
