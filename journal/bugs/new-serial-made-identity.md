# A dump lost the position of a serial column that had become an identity

Status: fixed.

**How it showed.** After `DROP DEFAULT` and `ADD GENERATED ... AS IDENTITY` the column still owns its old sequence. A
dump made both into identities. Loading it failed at the second, and left the column drawing from the old one.

**Cause.** `pg_depend` and `information_schema.sequences` took any sequence that an identity column owns for its own.

**Fix.** They ask whether the column draws from it.

**Test.** The script `serial_made_identity.sql`.

**Cost.** None.
