# CA5. A failed creation leaves a slot

**Status:** fixed.

**Who found it.** An independent test of clients and connectors.

**How it showed.** In 6 of 15 tries, a `pg_create_logical_replication_slot` that timed out left its slot, so that a retry got `42710`. Such a slot keeps old versions on all nodes.

**Cause.** `Source.createSlot` in `sql/feed/slot.go` takes two commits, and nothing undoes the first if the second fails.

**Fix.** `undoCreation` drops the slot, apart from the statement's time limit, unless another session has used it. If it cannot within 10 s, the client gets `40003`, which says that the slot may exist.

**Cost.** Such a failure is reported one commit later.

**Tests.** `TestACancelledCreationLeavesNoSlot` and `TestACreationThatCannotBeUndoneHasAnUnknownOutcome` in `sql/session`.
