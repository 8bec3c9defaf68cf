# Time from a majority of regions

Status: in use. This entry dates from 63fde81.

**Problem.** Strict serializability needs timestamps that respect real time, and wall clocks may be 300 ms off, or step by
hours. Waiting out 300 ms, or a trip to one timestamp server, would cost more than the commit itself.

**The choice.** Five time servers run counters off their monotonic clocks, and every node reads an interval from the nearest
three. The interval is as wide as the round trip to a majority, which a commit takes anyway, so the wait hides in it.
A single time server in us-east would be simpler and as narrow, but its death would stop every range, and its failover would
come before theirs. The price of five: losing any three time server nodes stops the cluster. `internal/cluster/clock` has the protocol.

## What the review of the first draft found

The figures in this table are from the review's own model. Each finding has tests, `TestFinding17...` and so on.

| | What broke | What the code does |
| --- | --- | --- |
| 17 | Three time servers restarted 250 ms apart each waited for a time that needs three. For ever. | With fewer than three running, a holder starts cold. Nothing depends on a range. |
| 18 | A cold start with one old disk and two long-dead time servers went back 59 s. A ceiling that left out extrapolation: 1.8 s. Time servers that each started from their own ceiling made commits wait 2.5 s once a region died. | Three disks that are not in recovery, or all five. No node has time above a ceiling that three seats have stored. One time server starts and the others copy it. |
| 19 | Old and new lists of time servers did not intersect: 70 ms of violation. | Always five seats. Three others store a move, and the new holder waits out the expiry. |
| 20 | An outage of 610 s advanced time by 8 s, so a read bounded at 60 s could miss a commit ten minutes old. | A cold start jumps 10 s (`ColdJump`) past every `Latest`. Reads must be less stale than that. |
| 21 | With one machine's drift in the formula, 20 of 40 runs failed. | `Drift` is 1,000 ppm: 200 for each machine, 500 of slewing, and rounding. Expiry counts from the poll. |

## Decisions made while building it

These rest on argument, and then on the simulation; the alternatives were not built.

- **One way to take a seat.** A restart, an old disk and a move all go through the same four steps (`keeper.go`), which
  trust nothing on the disk. So doubt matters only to a cold start, and is stored by erasing one field.
- **The ceiling is checked by the reader.** If time servers merely stayed under their own ceilings, a `Latest` could come from a
  time server far ahead of the three that a cold start later hears.
- **A cold start keeps the holders.** Giving all five seats to the starter, as at `init`, is simpler, but makes one node a
  single point of failure for seconds, just when nodes are failing.
- **Three seats must wish a move.** If any time server could move a seat that it does not hear, the two ends of a bridge
  partition would replace each other's time servers. Planting that rule fails `TestABridgePartitionMovesNothing`.
- **A dead region's seat stays there** until an operator removes the region, as its replicas do. It used to leave after
  30 s, so that time survived two more dead nodes. But if two other regions were lost just as it returned,
  [time stopped with three regions up](bugs/k18-time-stops-with-three-regions-up.md). A dead node's seat never doubles up on another holder.
- **A moving seat counts in a cold start if all who may have kept it answer.** With three regions one holds two seats, and losing it during a move left a cold start only two
  that could vouch for the past (4 of 78,000 runs of the whole simulator). Making fewer moves would only have made it rarer. See [two lost disks](two-lost-disks.md).
- **The founder's old disk.** A copy from the first seconds says that it holds all five seats, so "all five agree" is one old
  disk agreeing with itself. While any node holds several seats, a cold start from doubtful disks needs every known member.

| System clock | ns a reading | Steered by a time daemon | Counts a suspend |
| --- | --- | --- | --- |
| Go's monotonic clock | 30 | yes; chrony's documented default allows 8% | no |
| `CLOCK_MONOTONIC_RAW` by system call | 190 | no | no |
| **The same through the C library, plus boot time less monotonic time** | 118 | no | yes |

`Now` takes 141 ns. Eight threads together got 8 million readings a second, as they share the two words that keep it from falling.

| Poll period | Mean width above the round trip to a majority: no jitter | 0-1 ms each way | 0-5 ms each way |
| --- | --- | --- | --- |
| 100 ms | 0.2 ms | 0.8 ms | 1.8 ms |
| **250 ms** | 0.3 ms | 1.2 ms | 2.7 ms |
| 500 ms (above 250 nodes) | 0.6 ms | 1.5 ms | 3.9 ms |

At 1,000 nodes a time server gets 2,022 polls and 73 KB a second.

## Measured in the simulation

`go test -v ./internal/cluster/clock -story-seeds 100 -chaos-seeds 20000`

| | Median | Worst of 100 |
| --- | --- | --- |
| One node restarts (a new one has time after one write, with width 0) | 2.5 s | 2.5 s |
| From `init` to one seat in each region, 15 nodes, time never lost | 7.7 s | 8.0 s |
| A restarted holder speaks again | 2.3 s | 2.4 s |
| A dead holder's seat speaks elsewhere | 5.8 s | 6.0 s |
| Two wiped holders are replaced | 5.9 s | 6.6 s |
| Three holders killed, one restarted: time is back | 3.5 s | 3.8 s |
| All 15 nodes restart, in recovery or not | 3.4 s | 3.5 s |
| `Force` | 4.6 s | 4.7 s |

20,000 random runs of 36 faults each broke no promise. In 5,335 of their 60,000 rounds a wiped holder and doubtful disks
together left time waiting for `Force`, as it must. All 26 planted bugs are caught:
`go test -tags planted -run TestPlantedBugs ./internal/cluster/clock`.

## What failed, and wrong guesses

- The founder moved its next two seats as soon as *it* heard the last two speak. A far node had not yet, and lost time
  (`TestSlotsSpreadWithoutLosingTime`). A seat now speaks for 700 ms before another move leans on it.
- A wiped holder was `Removed` while its last reply still counted, so its seat went at once to another holder, and had to move
  again when the replacement was ready (`TestTwoWipedHoldersAreReplaced`). A removed holder must now show that it runs, or time out.
- A width 2.6 ms too large after a move was not the time servers: `Latest` stands still while a wider interval runs out. Tests
  of width now read the bounds under `Now`.
- Five of 10,000 runs "never recovered" because the test asked a wiped node who the holders were.
- Random faults caught neither "starts below `Latest`" nor "does not wait for three seats to know". The first needs counters
  0.4 s apart, which takes a 20-minute partition. Both have scripted tests.

## Limits

- A clock that errs by more than 200 ppm voids the promise. Bounds that contradict each other are logged. A clock that stops
  has [an entry of its own](stopped-clocks.md).
- A cold start from five doubtful disks assumes that at most two seats have lost what they stored. A seat in the middle of a
  move counts as one.
- A node on an old disk that names only itself, cut off from all others, cannot be told from a one-node database.
- A seat in the middle of a move (under 3 s) needs its last holder as well as its new one. If one of them is dead, and two more holders die just
  then, time waits for one of them. So a decommission waits for the move to end.
- Time outlasts three disks that cannot be written by 20 to 30 s.
- A time server that takes over may start up to one interval's width behind its predecessor. Bounded staleness must allow for that and for `Drift`.
