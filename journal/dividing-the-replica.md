# Dividing `kv/replica` by who owns the state

**Problem, and how we knew.** The data path is about to be rewritten in five parts at once: Raft in flat arrays, late
applying, an arena before the store, the leaseholder's tables and the loops. All five were methods of one struct. A
review of 85308f66 counted 60 fields in `shard`, with methods in 30 files. Nearly half of the package was cold code for
snapshots, splits and repairs, which could reach any of those fields. So any change to how replicas are kept touched
that code too.

## The counts

Lines are without tests. Over a hundred of the new ones are from other changes, such as the simulator's hooks.

| | Before | After |
| --- | --- | --- |
| Lines and files of package `replica` | 9,589 in 48 | 4,954 in 32 |
| `shard`: fields; methods; files with methods | 60; 122; 30 | 26; 46; 17 |
| `Store` | 31; 62; 21 | 15; 44; 11 |
| `replica` | 20; 104; 27 | 18; 75; 20 |
| `leader` | 16; 107; 18 | 14; 71; 14 |
| Lines with all packages below it | 16,110 | 17,850 |

One of the shard's 26 fields holds eight buffers that mean nothing between two turns.

| Package | Lines | It owns | It sees of a replica |
| --- | --- | --- | --- |
| `config`, `env` | 136 | Nothing. They are what the others are given. | Nothing |
| `wire` | 242 | The messages and their bytes | Nothing |
| `loop` | 543 | The inbox, timers, background jobs and outboxes | Nothing |
| `peers` | 175 | The view of other nodes, and which share a range | Nothing |
| `logsync` | 140 | The task that syncs the log | Nothing |
| `storage` | 992 | Batches, spans, saved states, flushes and collection | Its `state.State` |
| `peek` | 214 | The index of pending writes | Its state and its log |
| `transfer` | 742 | The lines for each node, and snapshots in and out | Four interfaces of 2 to 5 methods |
| `reshape` | 1,117 | Each leader's shape, and the lines for the node's pace | Its state, Raft group and lease, and 15 methods |
| `repair` | 1,899 | Recoveries, bids and consistency checks, by range | 20 methods, and 6 of the shard |

## The proof that nothing changed

A seed's `Result.Hash` covers the time, the process and the bytes of every step. After each move, seeds 1 to 400 had the
same hashes as at the commit that the move was written on. Hashes do not show cost, so the same runs counted their
allocations, which were 220 million and vary by about 0.01%.

| Move | Seeds that differ | Allocations |
| --- | --- | --- |
| `config`, `wire`, `loop`, `peers` | 0 | +0.2%: the tables for each peer, at a node's start |
| `storage`, `logsync`, `peek` | 0 | no change |
| `transfer` | 0 | +0.1%: by the code, one for each place in line, and a few at a node's start |
| `reshape` | 0 | +0.04% |
| `repair` | 0 | +0.5%: most of it in the simulator's frequent consistency checks |

No entry and no request makes a new call through an interface. A `replica` has shrunk from 424 to 408 bytes, and a
`leader` has grown from 656 to 712. We did not time the result.

## Where we left the review's layout

- **There is no package `apply`.** Applying an entry is a switch that calls the leader's lock table for each prepare and
  outcome. In a package of its own that would be an interface call for each entry. What lies under the switch moved, and
  is called `storage`. So late applying and the arena have a file and a package between them.
- **`wire` is still one union.** A struct for each message would change the bytes, or need a second form beside them.
- **`lagging.go` and `closed.go` stay.** Both are the leader's state for each follower, and both run for each
  acknowledgement or announcement. Closed timestamps now keep their own state for each peer.
- **`repair` has a wide interface.** Recovery starts and stops Raft, replays the log and drops rows. No smaller set of
  operations was honest. It is at least written down, and a rewrite has only those 26 methods to serve.

## What failed, and wrong guesses

- **Iterators allocate.** `reshape` first took the shard's leaders as an `iter.Seq`. The hashes were equal, and
  allocations rose by 8%, all in the search for merges. The shard now picks the cold leaders itself, and calls each.
- **The order of peers is behaviour.** Announcements go out in the order in which a shard first met each node, for
  whatever reason. A list of peers in each package would have changed that order, and with it every hash. So the loop
  keeps the one list, and the others keep their state in a `loop.PerPeer`.
- **A planted bug can fit the wrong place.** We moved the planted bugs by matching their text. One, "a range freezes
  with records", then matched an unrelated line in `lease.go`, and still counted as fitting. Others fitted and no longer
  compiled. So we read each match, type-checked all 187 in this package with the bug in, and ran about a hundred.
- **One planted bug was already not caught.** "A vote outlives a restart" is planted in the library's path, and its test
  voted on the fast path. It passed at 85308f66 too. The test now takes both paths.
