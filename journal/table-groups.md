# An account's rows share a range

Status: in use. The counts below are exact. The CPU times here are from a busy machine, and
[later runs](cost-of-a-transfer.md) have the peak.

**Problem, and how we knew.** At eb4638d a transfer prepared in six ranges: two of accounts, two of entries, one of
transfers and one of keys. That is thirty replicas. From 5 to 99 separate machines, its packets rose from 10 to 42 and
its CPU from 2.1 to 2.8 ms. The profile is flat ([speed](speed.md)), so only doing less could help much. Five of the
six ranges are found by one of two account numbers.

## The two designs

- **Share a range** (a569176, dcb1f18), as Spanner's interleaved tables do. The rows of one account in all its tables
  are neighbours in the key space.
- **Share a set of nodes** (c2d866b, removed in 86180e6), as OceanBase's table groups do. Ranges that were split at the
  same value get the same nodes and the same shard. Their requests then travel in one frame, and so do their Raft
  messages. This was a prototype for splits that were asked for. It would also have needed splits by size, merges and
  lease moves to act on a whole group.

Each cell is for one transfer and its read, in the simulator, at 400 transfers a second for each node:
`go test ./internal/sim -run TestFramesForATransfer -frames 15`, with the ledger of 8f71973. The first three rows have
f739536 taken out. A message is what one shard sends to one node in a turn. Frames are packed as the transport packs
them, with 1 ms between a link's writes. Real nodes are slower to write, and so pack more: they sent 20 frames where
the first row has 30.5.

| | Prepares | 25 nodes: messages, frames | 75 nodes: messages, frames | Those frames: requests, replies, Raft |
| --- | --- | --- | --- | --- |
| Apart, as at eb4638d | 6 | 61.4, 20.6 | 65.8, 30.5 | 9.5, 10.6, 9.6 |
| Share nodes | 6 | 48.6, 17.6 | 51.2, 22.9 | 5.9, 7.3, 8.9 |
| Share a range | 3 | 35.4, 18.0 | 37.5, 23.2 | 6.0, 6.7, 8.8 |
| **The same, and outcomes are acknowledged later** | 3 | 35.5, 17.5 | 37.3, 22.0 | 6.1, 5.4, 8.8 |

Real processes count 6.0 and 3.0 prepares too (`bench ledger --layout`, which now prints these counts).

**The choice.** Sharing nodes saves as many frames as sharing a range does, and costs scans nothing. But it saves no
prepare, log entry or apply, and nothing at all on five machines. So we share ranges.

### CPU

`bench ledger --ranges 60000 --layout ...` on five nodes, with `--bin` for eb4638d. The machine's 32 cores had a load
average of 50 to 130. Thirteen more runs, at up to 6,000/s, built a backlog for want of cores. They were of every build,
and are left out. A starved node batches more and so looks cheaper, which the frames show.

| ms of CPU a transfer (frames a transfer) | eb4638d | About ba6b736, apart | Together |
| --- | --- | --- | --- |
| 3,000/s, one after another | 2.20 (2.8), 2.00 (2.9) | 2.36 (3.1), 2.60 (4.3) | 1.80 (2.4), 2.12 (3.9) |
| 1,500/s, side by side, together at 8f71973 | 3.16 (6.8), 3.31 (7.4) | | 2.89 (6.3), 2.91 (7.6) |

Together takes about 80% of the CPU of apart, and about 90% of eb4638d's. The aim was 60%. At these rates much of the
CPU is not for transfers at all, but for 60,000 ranges and for a frame and a sync in every millisecond. The share should
therefore be lower at the peak, but we doubt that it reaches 60%. In a profile at 3,000/s, SQL and its connections take
19%, and Pebble 22% (inserts 8, reads 8, compactions 6). Neither gets less work from this change: there are as many
statements and as many rows. The rest of the shards' work is now 32%, and no part of it is over 6%.

## How the keys work

A table that joins a group has keys of the form *group's prefix, first column, tag, other columns*. The table that was
there first keeps its keys, which have no tag. A tag begins with 0xff, which no column does (`row.Member`).

- **The first table does not change,** so a table can join a large and busy one without rewriting it.
- **Every scan of a primary key names its member,** in a group or not. We first meant to mark the parent as shared, and
  filter only then. But a cursor, a cached plan or a node with an older catalog would then show an entry as an account.
  Filtering always removes that whole class of faults, for one comparison a row.
- **Conflicts name the member too.** A scan of accounts that conflicted with every new entry would still be
  serializable. But it would fail with `40001` where it did not before, in applications that never asked for a group.
- **A tag is never used twice,** so a dropped table's rows are invisible at once, and can be deleted at leisure.

**Considered, and not built:** giving a range one span in each table, with storage still ordered by table. Scans and
DROP would cost what they did. But snapshots, checksums, merges, splits and the routing of a request all assume that a
range is one span.

## What it costs

One node, `--memory 4GiB`, 21 ranges a table, at f739536. Each cell is the node's CPU in ms, apart and then together.
Queries are the mean of five runs, and the rest one run. The small table has 10 rows.

| | 200,000 accounts with 2 entries each | 10,000 accounts with 100 entries each |
| --- | --- | --- |
| `count(*)` of accounts | 56, 178 | 10, 168 |
| `count(*)` of entries | 110, 204 | 344, 346 |
| `count(*)` of a small table in the group | 6, 430 | 4, 242 |
| The last 20 entries of 2,000 accounts | 22, 28 | 240, 344 |
| CREATE INDEX on accounts | 2,460, 2,150 | 180, 370 |
| DROP TABLE entries, background work included | 30, 2,540 | 40, 5,730 |
| DROP of the remaining tables | 210, 40 | 40, 40 |

- **A scan steps over eight foreign rows, and then seeks.** So it costs up to 17 µs an account, however many entries
  that has. The small table is the worst case: it costs more than a scan of its parent does.
- **DROP returns as quickly as before,** in 50 ms, and then deletes rows at 6 µs each. TRUNCATE of a large table does
  the same, unless it names the whole group. The schema change leaves a note of what is to be deleted, so another node
  goes on if this one stops.
- **A schema change fences the whole group's ranges.** The other tables wait for that one commit, and go on.
- **Backups** copy keys, and needed no change.
- **A hot account still splits by size.** With 800 MB of entries in one account, its range split between two of them.
  The account's row and its newest entries are then in two ranges, as they were before, and its transfers have four
  participants. We did not measure a range at 5,000 prepares a second. It takes as many prepares as each of the
  merchant's two ranges did, but each has the work of both.
- **Not measured:** a store far larger than memory. Balances are no longer dense, so reads of many cold accounts will
  miss the block cache more often.

## When a group is inferred

The small table above is why we infer little. CockroachDB had interleaved tables, and withdrew them. `CREATE TABLE`
joins the parent only if the primary key is the foreign key and then more columns, and the parent is still empty. So
the tables that an application creates together are placed together, and a small table that is added to a large ledger
later is not.

Two promises of the interface must hold for those who never asked for a group:

- **Ranges are found by `table_name`.** So the view lists a shared range under each of its tables. Its bounds stay
  values of that table's own key, even where a range has split at another table's row.
- **`set_home` places one table.** If it contradicts an earlier home, an inferred table that is still empty leaves its
  group, with a copy of the splits and homes. One with rows stays, since a tenant that moves should move whole, and the
  client gets a notice. Two contradicting calls at the same moment may not see each other, and then the later one wins.

## Fewer packets

**Wrong guess: that a frame is a packet.** The separate machines sent 35 packets for 20 frames. Each link has its own
TCP connection, which carries data one way, and Linux then acknowledges every small segment by itself. Asking it to
delay (47dc376) took the acknowledgements of a frame from 0.99 to 0.50 at 300 frames a second, and from 1.00 to 0.62
at 30, on loopback.

**Acknowledgements of outcomes wait for company** (f739536), for up to 100 ms. No client waits for them. We expected to
save three frames, and saved 1.2, because many already shared one.

By calculation, a transfer at 75 nodes goes from 30.5 × 2 packets to 22.0 × 1.5, which is 54%. Applied to the 35 that
were measured, that is 19, against a target of 18. These were [tried next](fewer-packets.md):

- One connection for both directions of a link would remove nearly all bare acknowledgements: a third of the packets.
- Raft's frames are 8.8 in every row, because each link to a partner writes in nearly every millisecond. A gap of 2 ms
  between regions would nearly halve them, and add about 1 ms to a commit ([filling frames](filling-frames.md)).

## Tests

- `oracle compare`, which now places its tables together at random, agreed with PostgreSQL 15 on 19,781 statements over
  memory and 9,892 on a real node. The recorded scripts also run with their tables placed together.
- `TestGroupsChangeNoAnswer` compares tables that keep changing groups with tables that never do, through drops,
  rewrites and foreign keys, and checks that no key is left behind.
- `regionfast verify` has its transfers and entries in one group. At 8f71973 it kept every promise through six
  scenarios, with `--untimed` (seed 52: handovers, kill-region, kill-gateway, cut-region, stutter and restart-all).
- At 200 to 400 transfers a second, `bench ledger` checked every answer through a region's loss, a backup and its
  restore, an index build under `--function`, accounts leaving and rejoining the group, and another table of the group
  being made and dropped.
- Six [safety rules](../internal/check/lint/rules_list_test.go) have planted bugs. The simulator's random runs do not scan
  members, since they have no SQL keys.
