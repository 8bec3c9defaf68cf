# Attacks on loads, subscriptions and the new index paths

These found no wrong answer. All ran on real processes, but for `oracle compare`.

- **Loads under faults.** Five encrypted nodes took 110 COPYs of 3,000 rows that raced for keys, and 31 of 60,000 rows that were followed by ADD
  PRIMARY KEY and two index builds. Beside them ran writers, deletes of parents, savepoints, cancels and splits. One, two and all nodes were
  killed or paused, and once all lost their stamp pages. Unsynced writes were not dropped. The tables, their indexes, reads of the past, a
  PostgreSQL subscriber, a full and an incremental backup and the archive all had the acknowledged rows.
- **An open transaction against a load.** Seven rival statements met five kinds of load, both with their locks held and from an older snapshot.
- **A backup in the middle of a load** was the parent of an incremental one, and the start of the archive's replay.
- **`regionfast verify --with loads`** for five minutes: 144 of 418 loads committed, and 386 counts agreed.
- **A subscription over TLS with SCRAM,** through a relay that cut, stalled and split its packets, followed 4,000 random transactions that changed
  keys. A wrong certificate was refused. The way back then carried such transactions from three nodes, and a COPY of 200,000 rows.
- **A slot, a chain of backups and an archive of 85308f66** carried on, and moments from before and after the upgrade were restored.
- **OR, LIKE and comparisons of rows** agreed with PostgreSQL in 4,440 random conditions, of which 1,306 used a union. The tables had partitions,
  policies and `char(n)`. The statements locked rows, and updated the indexed columns. `oracle compare` agreed in 29,477 statements.

One run seemed to hang for ten minutes. Its own client had blocked while it sent a cancel request to the node that it had paused.
