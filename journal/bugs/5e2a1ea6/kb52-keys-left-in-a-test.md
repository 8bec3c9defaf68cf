# KB52, AU1. A test was kept off a path on which it found keys left behind

Status: fixed. Found by an audit of the changes to tests.

**How it showed.** On tables that had just been written, `TestWorkAheadIsRightWhateverHappensAtAnyStep` found an index entry with no index, or got `40001`.
A rewrite had come in the middle of a stepwise CREATE INDEX. The test had been changed to let its tables rest.

**Cause.** The leak was in `kv/memkv`, which let a block past a schema barrier. A range refuses it, which is why 600 races on real nodes left no key.
The `40001` was the product's: a backfill gave up when its table got new keys.

**Fix.** `memkv` checks blocks against barriers. An online index starts its backfill again after a rewrite.

**Tests.** That test and its twin for partitions now run both on tables at rest and on written ones. The former found the key without the fix.
`TestABlockIsRefusedUnderARetiredCatalog` shows the rule in the real protocol.

**Cost.** The two tests have twice as many cases.
