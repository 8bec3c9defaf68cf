# A subscription took one row for another

Status: fixed.

**How it showed.** The source had a deferrable primary key and `REPLICA IDENTITY FULL`, and we had a plain key. `SET id = id + 1` turned `1a 2b`
into `2b 3b`, with no error.

**Cause.** For a moment two rows have the key 2. The merger took the second change for one to the row that had just moved there.

**Fix.** Changes are merged only if the whole identity matches. Otherwise the earlier are applied first, and fail with `23505`.

**Test.** `TestASubscriptionDoesNotMistakeOneRowForAnother`.

**Cost.** A comparison of the identity for each change that is merged.
