# SL2. A large migration split the catalog's range

Status: fixed. It was a lead of an independent review of the core.

**How it showed.** In the simulator, a transaction with more definitions than one range's part may hold left them in several ranges. `recover` takes each range back to a
moment of its own, so it could then have joined the halves of two catalogs. On real nodes that takes over 32,768 definitions in one commit, and it was not run there.

**Cause.** Splits for size and for load keep out of `kv.Definitions`. Those that a gateway asks for did not.

**Fix.** The leaseholder leaves such keys out of any request to split.

**Test.** `TestALargeMigrationLeavesTheDefinitionsInOneRange` in `sim` fails without the fix.

**Cost.** Such a commit holds its shard for longer, by about 1 µs for each key.
