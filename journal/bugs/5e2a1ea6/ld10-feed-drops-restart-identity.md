# LD10. The feed drops RESTART IDENTITY from a TRUNCATE

Status: open. An independent test of the feed found it.

**How it showed.** After `TRUNCATE ... RESTART IDENTITY`, a PostgreSQL subscriber's sequence stayed where it was.

**Cause** (read). `sql/feed/pgoutput.go` always sends a truncation's options as zero.

**Test.** `TestTheFeedSaysThatATruncationRestartsIdentity` in `server/node` is expected to fail.
