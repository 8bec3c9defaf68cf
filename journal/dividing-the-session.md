# Dividing `sql.Session` by who owns the state

**Problem, and how we knew.** Package `sql` was split into small files, but its state was not split. `Session` had 74
fields and 435 methods, and 24 files used its `attempt`. Compiled batches and serial ids would both have to change that
one type. No type named how a transaction runs: that was inferred from two flags and a pointer, and changed in
`runOneShot` and four helpers. The simulator ran none of that code. Its clients had two imitations of it.

| | Before (bb51018a) | After |
| --- | --- | --- |
| Fields of `Session` | 74 | 67 |
| Methods of `Session` | 435 | 351 |
| Files with such methods | 60 | 53 |
| Lines directly in `sql`, without tests | 14,180 | 12,270 |
| Files that use `attempt` | 24 | 9, which are the runner's |
| Lines of `runOneShot` | 118 | 85 |
| Copies of the retry policy | 3 | 1 |
| A transfer's allocations, and bytes | 27, 1,720 | 27, 1,720 |
| A balance read's | 4, 232 | 4, 232 |
| A transfer in µs, median and range of 10 alternate runs on a busy machine | 25.1; 19.9 to 30.4 | 25.5; 21.5 to 29.2 |

## The owners

| Owner | Its state | What it sees of the session | Size |
| --- | --- | --- | --- |
| `kv/run`: `Mode`, `Policy` | the mode, the tries, and why the last run failed | nothing | 280 lines |
| `sql/ordering`: `Locks`, `Node` | advisory locks, tokens, passages, and the node's cache of gates | an `Env` of 15 methods | 1,362 lines |
| `sql/placing`: `Placer` | the splits and regroupings that a statement has asked for | an `Env` of 11 methods | 681 lines |
| `sql/monitor`: `Viewer` | a statement's picture of the cluster's locks | an `Env` of 4 methods | 443 lines |
| `runner`, inside `sql` | the attempt, the held answers and their undoing, the ticket, the time in queues | all of it | 59 methods |

## Options that were not taken

- **A package for the runner.** A run saves and restores the transaction, the settings, the unnamed statement, the drawn
  values and the catalog's pin, and a shipment packs most of the session. An interface for that would be `Session` under
  another name, on the transfer's path. So the runner is a type in the package, and a lint keeps others out of its attempt.
- **One package for all utility statements.** `PREPARE`, `DECLARE`, `DISCARD` and `SET` are nothing but changes of the
  session's own state. `ALTER SYSTEM` has no state, and would need a dozen methods for a hundred lines. Only placement and
  the views of activity had a narrow edge, and they share nothing, so they became two packages.
- **The table of heat inside the policy.** It needs the time, and reading the clock for each transaction would be a new
  cost. It is read today only once a statement has been contended. So the caller passes a `Heat` of two booleans.
- **A policy that knows SQL's errors.** `kv/run` is below `sql`. The six errors that matter become a `Cause`.

## What the simulator's imitations had wrong

| | The imitations | SQL, and now both |
| --- | --- | --- |
| A first conflict of a run that assumes | one of them took locks at once | assumes once more |
| A guessing run that ends unavailable, overloaded or cancelled | one of them ran it again | ends the transaction |
| A lost speculation with no corrections | one of them took locks | assumes |
| A third conflict | no pause | a random pause |
| The time of lost runs | not counted | counts towards `MaxRetryTime` |

The clients of random seeds still see each conflict of a run that has not guessed, since the scenarios judge those errors.
The seeds' hashes changed with that commit. The other moves cannot change them, as the simulator does not import `sql`.

| 300 seeds from 7310000 | The imitations | The policy |
| --- | --- | --- |
| Speculations, and those lost | 23,975; 3,070 | 23,104; 3,120 |
| Shipments, and those lost | 6,511; 351 | 6,239; 428 |
| Groups; members | 3,448; 4,610 | 3,164; 4,150 |
| Refused groups; recalls | 3,267; 3,360 | 3,074; 3,153 |
| Marks reached, of 41 | 36 | 36 |

Each side reached one mark that the other did not, and neither of those more than five times. Those seeds passed with the
policy, and so did 600 more.

## What was found on the way

- After a wait for gates, a transaction starts again in the mode that its text suggests. One that had turned out to write
  has forgotten that it may assume, though not that it writes. That was kept as it was. It can cost trips, and no more.
- A test failed once after the last move, and looked like its fault. It set `lock_timeout` to 1 ms for statements that wait
  for nothing. On one starved core it failed in 1 of 1,200 runs before the moves, and in 5 after. It now allows 500 ms.

## What is left

`Session` is still large. The state of running routines, of the login, and of portals and prepared statements could each
have an owner. The functions on sequences are still its methods, though their state is in package `sequence`.
