# A test of JDBC, node-postgres, PgBouncer and the connectors' fixes

An independent test ran 7500bf99 beside PostgreSQL 15, on four busy cores. The verdicts are model-labelled. It found
[TY1](ty1-changed-publications-refuse-a-subscriber.md), [TY2](ty2-dropped-table-leaves-a-hold.md), [TY3](ty3-dropped-table-sends-parts.md),
[TY4](ty4-undoing-takes-back-a-restart.md), [TY5](ty5-locked-read-on-a-slow-link-never-ends.md) and [TY6](ty6-partitioned-members-still-read.md).
On 08335469 the steps of all but TY5 passed, once each, and it found [TY7](ty7-swapped-members-still-read.md), [TY8](ty8-stuck-subscriber-is-refused.md) and
[TY9](ty9-remade-slot-hides-a-lost-history.md). On 602257bc those of TY7 and TY8 passed, once each.
The statement of TY5 then ended with `57P03` after 16 s, so that row still cannot be locked over that link.

## Paying exactly once

The clients were pgjdbc 42.7.7, node-postgres and postgres.js, each both directly and through PgBouncer 1.18 in transaction mode.
They used batches, `reWriteBatchedInserts`, `autosave`, fetch sizes, generated keys, COPY, calls, cursors, pipelines and cancel requests.
Four consumers followed the feed, through pgjdbc's replication API and pg-logical-replication, and three sessions listened.
A checker compared each attempt's answer with the rows, the feeds and the notifications.

| Cluster | Faults | Payments | Verdict |
| --- | --- | --- | --- |
| Five regions, twice | 28 kills, stops, pauses and cuts | 2,964 | None was lost or doubled, and no error was untrue. |
| Three nodes, twice | 24 kills, stops and cold starts | 91,838 | The same. Three alarms were the checker's, which took a `57P01` after ReadyForQuery for the payment's. |
| PostgreSQL | none | 2,933 | The checker passed. |

To make sure of those alarms, 31,308 inserts were sent with Flush and a late Sync through 16 stops. None that got `57P01` had committed.

## What else held

| Area | What was tried |
| --- | --- |
| JDBC | Of 300 random programs, 279 gave PostgreSQL's answers, and all ended with its rows. The rest first differed in the known `34000`, in which of two errors came, in the code of a broken connection, or by the first lead. |
| `autosave` | Clients went on after 7,525 errors inside transactions, under kills. The 1,123 that committed lost no update. |
| Reported settings | After each of 48,363 transactions, most on a hot row, the client had been told the session's settings, as a pooler needs. |
| TW4, TW5 | 87,000 random statements on tables of 16 types, with and without keys and partitions, left the node equal to its source. A PostgreSQL that followed the node differed only where a table with no key had equal values such as 1.0 and 1.00. |
| KB14, KB15 | On three nodes, cold starts and one old folder refused no consumer. With all folders put back, every node refused `pg_recvlogical`, and the subscriber was refused too. |
| C7 | A build with its fix took 99 changes of publications, kills and restarts under load, from PostgreSQL 13, 15 and 18. It never said that the source had gone back, and ended equal. |
| The look-up by key | Of 455 statements beside a locked row, 429 gave PostgreSQL's answer, 3 waited, and 23 used `tableoid`, which is not supported. |
| The slow reader | A row of 20 MB came from the next leaseholder when the first was cut off in the middle, with and without a lock. |
| P4 | Two listeners got 327,657 notifications of a hot row in order. A third, whose node was paused for 8 s and for 30 s, got a prefix and lost its connection. |
| TT2 | After a restart, a subscriber resumed from a commit whose table had been dropped 100 s before, and 330 s before. |
| TY2, TY3 | After their fixes, dropping either of two withheld tables left the other equal at a subscriber, and no hold. A drop that was rolled back kept the hold. |
| TY4, TY6 | After their fixes, 11 ways of using or changing a withheld sequence were right, and so were 148 random queries under policies. |

TT2, TT5, TT6, KB25 and OL10 were read, and their own steps were not run again. Nothing ran under TLS.

## Leads

- An ALTER TABLE succeeded in five of the JDBC programs where PostgreSQL gives `55006`, probably for a pending check or an open portal.
- A consumer that confirms only with `pg_replication_slot_advance` leaves no confirmation in a memo. That was only read.
- A feed or a poll for notifications that must fetch large rows over a slow link was not tried.
