# Following a live PostgreSQL

**Problem.** `CREATE SUBSCRIPTION` was refused, so a ledger could move in only with its writers stopped, or through a
home-made follower. One such follower did 90 transfers/s. The target was 5,000, at most 2 s behind.

## Applying changes

Only the last of these options was built. The figures of the others are arithmetic.

| Option | Transfers/s | Why not |
| --- | --- | --- |
| A commit for each of the source's, in order | 25 at best, as a majority is 40 ms away | too slow |
| Many such commits side by side | high | readers see states that the source never had; hot rows queue |
| A batch in one commit, with a statement for each row | bounded by a trip for each locked row | too slow |
| **A batch, merged into each row's net change, with a statement for each table and kind** | see below | |

A batch is whatever has arrived during the last commit, so there is no timer to tune. It is sent as a one-shot
transaction, so its inserts need no trip. The position is written just before the commit, in each try.

`regionfast bench follow --duration 15s --accounts 100000 --memory 1GiB`, with five nodes, PostgreSQL, the relay and the
writers all on three cores of a busy machine:

| Transfers/s | Behind at the median, s | At most, s | Cut-over, s |
| --- | --- | --- | --- |
| 2,000 | 0.10 | 0.31 | 0.60 |
| 5,000 | 0.23 | 0.69 | 0.60 |
| 4,851 | 0.51 | 1.71 | 0.79 |
| 4,998 | 0.17 | 0.61 | 0.61 |
| 4,900 | 0.30 | 0.72 | 0.64 |

Where the rate is below 5,000, PostgreSQL committed no more on those cores.

## Other choices

- **The state is not in the catalog.** It is among the cluster's own keys, which backups leave out. A restored cluster
  could not resume anyway, as the slot has moved on. So it gets neither the password nor a way to take the slot.
- **An idle position is committed before it is confirmed.** That costs small commits, but the slot is then never ahead of
  the position. So a slot that is ahead proves that somebody else has read it.
- **An interrupted copy goes on at the same snapshot.** Rows move between pages, so pieces from two snapshots do not fit. Pieces by key
  could be kept, each with its own position, but an update that moves a row between pieces lacks its unchanged large values.
  So a node in each region holds the snapshot, and can export it again. Only if all lose it do unfinished tables start again.
- **A transaction that exceeds one commit is applied in parts.** The other choice was to stop for good.
  [Its tables are withheld meanwhile](bugs/new-subscription-showed-parts.md). [One that fits is never divided](bugs/new-subscription-divided-what-fitted.md).

## What failed

- After a conflict, the slot was once found ahead of the position. The worker's session was allowed to ship a contended
  batch to the executor of hot rows, where it would commit without its position. The test has passed since that was
  forbidden. It was the check of the slot that showed the fault.
- A test added a publication that was younger than the slot's position. PostgreSQL 15 then fails for ever, with any
  subscriber, because it looks publications up as of each change.
