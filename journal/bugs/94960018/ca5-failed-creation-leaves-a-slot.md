# CA5. A failed creation leaves a slot

**Status:** open.

**Who found it.** An independent test of clients and connectors.

**How it showed.** In 6 of 15 tries, a `pg_create_logical_replication_slot` that timed out left its slot, so that a retry got `42710`. Such a slot keeps old versions on all nodes.

**Cause.** By reading, `Source.createSlot` in `sql/feed/slot.go` takes two commits, and nothing undoes the first if the second fails.

**Test.** `TestACancelledCreationLeavesNoSlot` in `sql/session` is expected to fail. It fails the second commit.
