# LD10. The feed dropped RESTART IDENTITY from a TRUNCATE

**Found by** an independent test of the feed.

**How it showed.** After `TRUNCATE ... RESTART IDENTITY`, a PostgreSQL subscriber's sequence stayed where it was.

**Cause.** The feed sees a truncation as a change of the table's definition, which did not record the option.

**Fix.** The definition says which truncation last restarted the table's sequences, and both plugins send that. CASCADE is still
not sent: the published tables that it has reached are named. Tables that refer to each other must share a message, so if only some
restart, all are truncated first, and those once more.

**Test.** `TestTheFeedSaysThatATruncationRestartsIdentity` in `server/node` was seen to fail without the fix.

**Cost.** One more field in such a table's definition.
