# TB6. A pipeline goes on in its old encoding after `SET client_encoding`

Status: open. Found by an independent test of clients, on one node and with no fault.

**How it showed.** A session is in LATIN1. It sends Parse, Bind and Execute for `SET client_encoding = 'UTF8'`, the same for
`INSERT INTO holders VALUES ('Müller')` in UTF-8, and then one Sync. `MÃ¼ller` is committed. A change from UTF8 to LATIN1
fails with `22021` instead. Both came in 3 runs of 3. Both are right on PostgreSQL 15, and here with a Sync after the SET.

**Cause.** It was read in the code. `divide` in `sql/session.go` decodes the text of every statement in a batch before the first runs.

**Not affected.** By the code, parameters are decoded at their Bind, and so follow the new encoding.

**Test.** `TestAPipelineFollowsAChangeOfEncoding` in `server/node` is expected to fail.
