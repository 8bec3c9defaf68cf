# M13. A large COPY into a partition reported a foreign key's parent missing too early

Status: fixed.

**How it showed.** It failed with `23503` if a row referred to one in a later batch.

**Cause.** The rows were kept together only for a key of the named table to itself.

**Fix.** They are kept together if any table that is written has a key to one that is written, or to a table above
those.

**Test.** `TestACopyMayReferToItsLaterRowsThroughPartitions` in `sqltest`.

**Cost.** None.
