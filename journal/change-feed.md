# A change feed without a log to read

Status: built. The simulator and `regionfast verify` check it under faults, and
[the figures](results/2027-01-01-operations.md) are from `bench ledger --feed`.

**Problem.** Payments teams feed warehouses and fraud systems from the ledger, with tools that speak PostgreSQL's
logical replication. Those expect one log in commit order. We have 60,000 Raft logs, each cut within seconds.

## Where the changes come from

| Option | Cost to a commit | Cost of an idle range | After a fault |
| --- | --- | --- | --- |
| Every transaction also writes an outbox row | another participant, and twice the rows | none | nothing to do |
| Each range pushes what it applies, as CockroachDB's rangefeeds do | a copy of each row | a registration, and a stream of resolved timestamps | register again, and catch up by a scan |
| Poll each range's leaseholder for its versions in (t1, t2] | none | a request and a reply across the WAN, at each poll | the router's retries |
| **Poll each node of the reader's region for them** | none | one look at its state in memory | ask again for the keys that nobody vouched for |

These were reasoned, and only the last was built. Pushing needs the scan anyway, to catch up, and is then a second path
that must agree with it. Polling each range four times a second would be 240,000 requests.

A follower already knows when it has every write up to a timestamp: that is its closed timestamp. So the price of the
choice is delay. The feed trails the present by 1.8 s, and by up to 250 ms more between polls. For ranges whose local
replica cannot vouch, the same request goes to the leaseholder's node.

## A consumer that is far behind

Files skip blocks by the times of their versions. Once old versions have been compacted among their neighbours by key,
most blocks overlap any interval. So each page of catching up is a pass over the whole backlog, and the time grows with
the square of the backlog. We had noted that and not measured it. When we did, it was plain that a consumer which was an
hour or two behind would never catch up, though its slot promises twelve.

| One node with 4 GiB, rows with random keys | 1 million rows | 8 million |
| --- | --- | --- |
| Pages of 32 MiB, each asking for all that is left | 10.9 s | 169 s |
| **Pages of a sixteenth of the memory, each asking for the time that should fill it** | 5.8 s | 52 s |
| Sorted by time on the disk | built later: see [K30](bugs/k30-backlog-in-its-square.md) | |

Half of the old cost was not the pass at all. Replicas find changes by key, so a page filled with late changes of low
keys, which were dropped as earlier ones turned up. Asking only for as much time as the last page's density allows
removed that. The larger pages only move the cliff, by 8 times here and 48 with 24 GiB. Sorting on the disk would
remove it. It needs temporary files that are encrypted and bounded, and state at a node that the archiver does not have.
It has since been built.

Measuring also showed that a feed was silent while it read a page. A subscriber would have timed out after a minute and
asked for the same page again, for ever. It now sends keepalives meanwhile.

## What had to change below it

- **The GC threshold is stored.** A restarted node used to assume that it had collected all but five minutes, and its
  snapshots spread that to other nodes. A rolling restart would have lost every slot that was further behind.
- **A hold is a timestamp, and not an age.** A node that cannot read the holds collects nothing newer than its last
  reading.
- **A dropped table waits for the holds.** `DROP` discards a span with all its versions, and the feed is always two
  seconds behind. It would have lost the last transfers before a rewrite of the table, without an error. The range also
  remembers what it has discarded, so that if a hold does lapse the reader gets an error.

## An LSN is a timestamp

Any node can then resume from any LSN, with no state but the slot's row. Two things made it harder than it sounds.

- Several transactions can commit at one timestamp, and on a hot range they are often a nanosecond apart. A consumer
  resumes by LSN alone, so those must be sent as one.
- Debezium finds the last row that it handled by that row's LSN. Had all rows of a transaction shared one, a crash in
  the middle would have skipped the rest. So the feed's transaction is all that committed in 1,024 ns, and its rows are
  numbered within that. Killed after the fourth of ten rows, Debezium 2.7.4 went on with the fifth.

## Reading the past

A slot's first snapshot is a read at a past timestamp, and so is `regionfast.as_of`. We first meant to use the catalog
of that moment too. But then a revoked privilege, a dropped view or an old `SECURITY DEFINER` function would work again.
So such a read uses today's catalog, and refuses a table whose definition is newer than the rows, as Oracle does.
