# Bulk loads: sorted blocks in ordinary commits, and a new space for any size

Status: in use. The code is `kv/sorted`, `kv/replica/participant/locks/ingest.go`, `sql/bulk` and `sql/catalog/load.go`.

**Problem, and how we knew.** At 85308f66 `pg_restore` of 4.8 million rows failed at ADD PRIMARY KEY, where PostgreSQL took 34 s. An index on a
million rows took 70 s against 1.2. A loaded row cost 100 µs of CPU over five replicas. There were two causes: every row was a write of its own at each
layer, and a statement's writes had to fit in one commit.

**The floor.** A row with two indexes is three entries. Parsing and encoding it takes about 1.5 µs, and sorting 0.5. Each of five replicas must log an entry and
write it to a file, at about 0.1 and 0.25 µs. That is 7 µs. Each compaction of all three then adds 9.

## The designs

These were compared on paper. Only the last was built.

| | Why not |
| --- | --- |
| Send finished files beside the log, and link them in at the outcome | A stored key ends in its commit's timestamp, so each replica must rewrite the file anyway. Staged files need their own rules in snapshots, splits, merges, restarts and repairs. |
| Write the rows first at a reserved timestamp, and undo them on failure | Readers of the table, the feed and backups wait for the whole load. |
| Provisional versions, which readers translate through a table of outcomes | It alone gives a live table any size with no wait. But it changes every iterator, on the transfer's path. |
| Commit a promise, and copy staged rows into place afterwards | The rows cross the regions twice, and the table is unreadable meanwhile. |
| **Sorted blocks in the prepare record. Beyond one commit, many such commits into keys that nobody can see** | A live table is still limited to one commit's size. |

The first four also make one commit of any size, and the feed and the archive hold a commit in memory. The last adds no state to a range, and no message to the protocol.
Its rows pass through the log and the arena, so it needs no new rule about what is durable first, and the simulator's checks of disks cover it as they are.

Smaller choices:

- **Runs are not merged.** An external sort would need encrypted room on the gateway's disk, and nothing could be sent until the input had ended.
- **A load takes a new space, and not new index numbers.** Reserving one then changes no table, so it outdates no plan.
- **A COPY holds neither the table nor the turn to change the catalog while it streams.** A client that feeds two COPYs from one thread would hang. Rows that
  others have written meanwhile are copied at the end.
- **A receipt for each chunk,** at the price of a trip. Asking the participants for a lost outcome fails once they have forgotten it.
