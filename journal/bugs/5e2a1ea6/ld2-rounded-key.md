# LD2. A subscription dropped the changes of rows whose keys it had rounded

**Found by** an independent test of earlier leads.

**How it showed.** With `timestamptz(3)` or `numeric(12, 2)` in a key that was wider at the source, updates and deletes did nothing.

**Cause.** The key was sought without its column's modifier.

**Fix.** `builder.oldValue` applies the modifier, for tables with and without a key. A cast would also cut a long text short, and so match another row. Such a text now matches no key.

**Test.** `TestARowIsFoundByItsKeyAsThatIsStored`, which was seen to fail without the fix.

**Cost.** A cast for each such value.
