# CA1. The feed sends a statement's additions first

**Status:** fixed.

**Who found it.** An independent test of clients and connectors.

**How it showed.** One statement inserted an entry and added it to a balance. The feed sent the balance before the entry. An upsert that adds sent all its updates before its insertions. The consumer's copy ended up right.

**Cause.** An addition reaches the transaction at once (`sql/exec/commute.go`), while other writes are staged until the statement's end. The feed keeps that order.

**Fix.** The statement notes each addition that overtakes a staged write. At its end it has the transaction's undo log put in the true order (`NextStep`), from which the trails are made as before.
To lock the row in place of adding would have been simpler, but would have taken groups away from a transfer that is one statement.

**A wrong guess.** The log is not reordered when a statement hands its writes to a routine, whose rollback could then undo the addition. We took that for a remainder of the bug.
But a statement that calls a routine makes no additions (`withdrawCommutes`), so its order was always right.

**Cost.** A statement that adds after it has staged a write makes three small allocations more. An UPDATE that only adds makes none.

**Tests.** `TestTheFeedSendsAnAdditionWhereItsStatementMadeIt` in `server/node` compares additions with plain updates. `TestARoutineThatRollsBackLeavesItsStatementsWritesInOrder` covers routines and triggers.
`TestWritesThatCloseAStepAreAsIfTheyHadBeenMadeLast` in `kv/txn/buffer` compares the reordered log with a plain one, on seeds.
