# Dividing `kv/txn` by who owns the state

**Problem, and how we knew.** Three things are about to be rewritten side by side: the gateway's commit, the executor of
hot rows, and serial ids. All three were methods of `Txn` and `Coordinator`. A review of 85308f66 counted 53 fields in
`Txn`, and bug fixes had since added four. The one struct stood for five things: a client's transaction, a member's run,
a group, a recall's locker, and a bag of claims. Which it was had to be inferred from nil pointers. One mutex guarded
ids, attempts, recoveries and the wait-for graph.

## The counts

Lines are without tests. "Before" is f6db6450. A fix for paused clocks added two fields and 78 lines meanwhile.

| | Before | After |
| --- | --- | --- |
| Lines and files of package `txn` | 7,954 in 42 | 4,040 in 31 |
| `Txn`: fields; methods; bytes | 55; 182; 968 | 19; 154; 1,008 |
| `Coordinator`: fields; methods | 30; 42 | 17, of which 10 are counters; 17 |
| Lines with all the new packages | 7,954 | 9,040 |

| Package | Lines | It owns | It sees of a transaction |
| --- | --- | --- | --- |
| `kv/txn/commit` | 777 | Ids, attempts, outcomes, sweeps and recoveries | A footprint, and `Terms` |
| `kv/txn/buffer` | 947 | Entries, reads, peeked spans and the undo log | Nothing |
| `kv/txn/heat` | 287 | The four predictors of contention | Nothing |
| `kv/txn/waits` | 493 | The wait-for graph, and all that other tasks touch | Its id, options and signal |
| `kv/txn/refusal` | 64 | Nothing. It has the errors that the others share. | Nothing |
| `kv/group` | 2,435 | Members, batches, turns, recalls and hot keys | Its buffer, one method, and a `Locker` of five |

Within `txn`, `mode` names the seven ways in which a transaction runs. `lockState`, `prediction` and `group.Run` hold
the state of locking, predicted and member runs, and `view` holds the timestamps. Serial ids are `claims` and `shares`,
in `drew.go`, `places.go` and `share.go`. They also have seven fields of `buffer.Entry`, and the executor's `overtaken`.

## The proof that nothing changed

A seed's `Result.Hash` covers every step of a run. After each move, seeds 1 to 30, and 101 to 115 with `-hot-rows`, had
the same hashes as at the commit that the move was written on.

The tests that limit allocations run SQL over `memkv`, so they do not see this code. Instead seeds 101 to 103 ran with
`-hot-rows -memprofilerate 1`, and we counted the objects that these packages allocate. The bases differ, as other
changes to the simulator came in between.

| Move | Before | After |
| --- | --- | --- |
| `commit` | 145,190 | 143,733 |
| `buffer`, `heat` and `group` | 119,313 | 119,400 |
| `mode` and `waits` | 155,406 | 155,441 |
| Two new allocations taken out again | 155,441 | 154,634 |

A `Txn` is still in Go's size class of 1,024 bytes, with 8 to spare. A member's run is allocated together with its
`Txn`, in a larger class. Sealing a batch makes one more slice than it did.

## Options that we did not take

- **An interface `Source`, with a type for each way of running.** A transaction chooses to speculate at its first trip,
  and not at `Begin`, and one that assumes falls back on real locks. So the sources would share most of their state, and
  each would need most of `Txn`. Slices that pass through an interface also escape to the heap.
- **Embedding `buffer.Set` in `Txn`.** That would save eleven one-line methods, but hide which calls make no trip.
- **A package for serial ids.** They call `Do`, take locks and begin transactions of their own, and are about to be
  replaced.
- **Methods for each field of `buffer.Entry`.** Its fields are exported instead. The buffer owns the tree, the undo log
  and the reads, but not the meaning of each flag.

## What failed, and wrong guesses

- The totals of allocations hid a mistake. The move of the executor saved some 400 objects, as a group is no longer a
  `Txn`. It also added 521, because a member's call came from a helper and so escaped. Only a comparison function by
  function showed that.
- Planted bugs were moved by a script that looked for the one file in which their text fits. After a rename, the text of
  one fitted only `recover.go`, which has the same line for another rule. Read the list of those that change their file.
  All 130 were compiled afterwards, and 31 were run, and each of those was caught.
- Hashes and the compiler both missed a test that reached a moved method through a type assertion. It panicked on main
  for twenty minutes. Run all the scenarios after a move, and not only the seeds.

## What is left

- SQL and the simulator still choose the mode, each in its own way, through `kv.Options`. There is no one policy yet.
- The executor stores a hot key cut to 256 bytes, but a recall looks the whole key up. So a longer key never counts as
  contended before. That costs only time, and the move has kept it.
