# Dividing `sql.Session` by who owns the state

`Session` was divided twice. [The second division](#the-second-division) gave it its present form.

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

## The second division

**Problem, and how we knew.** The first division did not last. `Session` grew from 351 methods back to 510, with 83
fields, in a folder of 244 files, because nothing said where new state belonged and nothing refused it. The interface
`kv.Txn` had grown from 31 methods to 58. Five places each listed by hand what a retry or a savepoint must put back.

| | Before (cb830dda) | After |
| --- | --- | --- |
| Methods of `Session` | 510 | 178 |
| Its fields | 83 | 34, of which 14 are owners |
| Go files directly in `sql` | 244 | 0 |
| Methods of `kv.Txn` | 58 | 10, and 57 in `kv.FullTxn` |
| Types that name how a transaction runs | 2 | 1 |
| A transfer's allocations, and bytes | 17, 840 | 17, 840 |
| A balance read's | 2, 168 | 2, 168 |

The largest owners are now `runner` with 114 methods, `schemaChanges` with 69 and `portals` with 68.

**How it was done.** A throwaway program on `go/types` rewrote the receivers and selectors, from a table of owners. After
that, about eighty assignments still reached into another owner's fields, so the owners were only names. Those assignments
became methods, and `TestOnlyItsOwnerChangesASessionsState` refuses new ones. A second program tried the smallest
interface at each mention of a transaction, and kept it where everything still compiled. Outside tests, about three
mentions in four need only `kv.Txn`.

**What the lint does not see.** It goes by syntax. Any file may read an owner's fields, except the runner's attempt and
what the mutex of `presence` guards. A change through a pointer, or through a field's own method, passes too.

| Option that was not taken | Why |
| --- | --- |
| A package for each owner | Each needs the transaction, the pin and the settings. The schema files alone use 153 names of the rest. |
| A package for statements and their cache | The runner keeps what it learns of contention and slowness in the statement, and most of the statement's fields would be exported. `sql/frontend` did come out cleanly. |
| Accessors for the parts of a transaction, such as `txn.Locks()` | Wrappers override single methods, as one does to hide a subscription's unfinished rows. Each would have to wrap the parts too, and one that forgot would compile. So `FullTxn` embeds its parts. |
| `kv.Options.Mode` in place of `Optimistic` and `Speculation` | Speculation is an offer with its own data, which a run may decline. `kv/txn` derives its `run.Mode` from the two. |
| An owner for the buffer of answers | Many parts write its marks, so it stays in `Session`. |
| A limit of 200 methods | That would allow 22 more before anybody noticed. The limit is the present count. |

**What failed, and wrong guesses.**

- We took the grouping by lifetime to be free. Its first form returned nested structs by value, which copied the settings
  several times for each statement. `BenchmarkTransfer` went from 16.9 to 17.7 µs, as medians of 100 alternate runs.
  With the structs filled in place, the median ratio of new to old was 0.97 in 100 pairs of runs, and 0.99 in 200 more.
  The machine was busy, and the middle half of those ratios spanned about 0.9 to 1.1, so a small cost could still hide.
- Renaming the package looked too mechanical to need the tests. One test looks for the package's name in a stack trace,
  and failed until the next commit.

**What changed in behaviour.** `runOnlyOnce` is now `runOneShot` with a single try. It serves a whole transaction that
writes, and has a cursor or a `COPY TO`. If an error stands for all of such a transaction, `currval` now returns to what it was
before, as it does for other whole transactions. The simulator's traces of 48 seeds had the same hashes before and after
`kv/txn` took up `run.Mode`.

## What is left

Owners divide the state, but not the dependencies: each holds a `*Session`, and any can call any other. `Engine` has about 100
methods, and `transaction` about 50 fields, and neither has owners yet. `bulkLoader` and `upkeep` have no state of their own.
