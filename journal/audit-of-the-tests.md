# An audit of the tests

An independent audit of 85308f66 to 5e2a1ea6 looked for tests that had been loosened, or could not fail. This is what came of the finds that were about the tests themselves.

| Find | What we did | What is left |
| --- | --- | --- |
| The ledger's check passed a payment that hung for 45 s near any fault, and a late recovery on a starved machine (KB68). | Both now fail a run. `checks/ledgercheck/check_test.go` has the cases. | We made no run of the ledger under these rules. Several that are recorded as passed would not have. |
| Seeds that had failed were not run again. | [`checks/failed-seeds.txt`](../checks/failed-seeds.txt) lists 59, and `checks/failed-seeds` runs them. The simulator's 41 passed. | We did not run the other 18. Many have no recorded commit, and we inferred some ledger runs' names from their pages. |
| Two seeds never settled, for no known reason. | See below. | |
| No test caught the planted bug "a record is backdated outside its reservation". | `TestAJobThatWritesOutsideItsReservationDoesNotCommitInThePast` does. CI checks that the clock's planted bugs still fit. | CI builds no planted bug. |
| Expected failures took any error for their symptom. | We read them all. The fixes had already given each a symptom. The one of lossy links now also demands that the stall ends with the breaks. | The waits that are expected to exceed 10 s have no ceiling of their own. |
| Five changed tests had no second reader. | [They have one](second-reading-of-tests.md). `.ci/unread-tests` lists later changes. | |
| The simulator runs no SQL, backup or node. | [The manual](../docs/testing.md) says so. | Those parts got no seeded faults. |
| The race detector left packages out. | `.ci/race` takes all under `kv`, `cluster` and `sql`, but SQL's functions, types, parser and planner. It found no race in the new ones. | Only three of the subscription's tests are raced. |
| CI never runs the long checks. | `.ci/long` runs them. | We did not run it, and nothing schedules it. |
| Random runs do not reach five marks. | See below. | |
| Two workloads had shrunk. | The merge of a large table has its old rows and cuts. `verify` draws from the lone sequence through other nodes for 3 s in every 25. | We did not run `verify` with that. |

## Planted bugs

We ran 28 of the simulator's: the one above, and the 27 of stopped clocks that have a story. We also ran 176 of the 219 safety rules, with the six newest and all 20 that the
simulator guards. All 204 were caught. There was no time for the rest.

## Seeds 7300055 and 7310199

Nobody had recorded their commit, so we ran both at each commit after 85308f66 that touched the simulator or what it runs. The first fails from b0b4360e on, and both at 3d6fd058.
Each has bursts of new rows on ranges of 6 KiB, and makes over 130 splits in a minute. Some range is then always new, so the cluster is never healthy all at once. With only
the ranges made 200 times as large, each passes at the commit where it first failed. That was the simulator's mistake, and 78fdc8bd had mended it for another seed.

## The five marks

| Mark | What reaches it |
| --- | --- |
| A commit has lost its record with the majority | `TestAnOverrideLetsAGatewayFinishACommitWhoseRecordIsLost` in `sim`, which is new and demands the mark |
| A follower needs an entry that is compacted | `TestAFollowerThatNeedsACompactedEntryIsLeftToASnapshot` in `consensus`, which is new |
| A snapshot from beyond a merge is given up; one overtakes a split's new half | The tests of `kv/replica`, by their coverage |
| One prepare is acknowledged as two entries | `TestAPrepareCountsAsStoredOnlyOnAQuorumOfOneEntry` in `kv/route` |

## The time that the tests take

The simulator's tests need far more than Go's ten minutes on four cores, and the subscription's and the node's take five or six on 32. So the README's command has `-timeout 1h`,
and no test has moved. In `.ci/race` the node's tests took 592 s in one process, the last 250 s of them alone. They are now dealt out to three, and nothing waits for the
clock's and liveness's. The static checks and the detector's build run side by side, before any test that depends on timing.
