# DA10. A routine that had lost a lock acted on two states

Status: fixed. The simulator's seed 1271002417 found it, and [we loosened the checker](../../results/2027-01-10-seeds-after-0.1.0.md). An independent test of known limits then showed it on real processes.

**How it showed.** A DO block locked one account, and its node was paused while a transfer committed. It read the other account, found a wrong sum, and called `nextval`. It was run again, and its client was told of success.

**Cause.** Rows were validated before a client saw them, but not before a routine did.

**Fix.** A routine's statement is validated as it ends (`sql/session/routines_validate.go`). So is a plain read beside a hidden lock (`confirmHiddenLocks` in `kv/txn/habits.go`). The checker has its old rule again.
Neither takes a trip unless a later answer may be newer than the lock's.

We considered skipping the trip whenever the gateway has not stalled. But a lock also goes with its leaseholder, or to a migration, and the gateway sees neither. Time is used only for a transaction that has made
16 such trips, since each names all its locks. It then asks twice a second at most.

**Cost.** A speculative run and a member of a group take no locks, and pay nothing. A routine that runs with real locks takes a trip after a statement that scans, finds no row, or meets a row that has been written since its earlier locks.

**What is left.** A speculative run may still see rows of different ages, and may call `nextval` before it is thrown away, as the manual says.

**Test.** `TestARoutineThatHasLostItsLockActsOnOneState` in `server/node` fails without the fix. `TestReadsBesideAHiddenLockAreOfOneState` in `sim` catches a planted bug.
