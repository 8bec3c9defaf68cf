# TB6. A pipeline goes on in its old encoding after `SET client_encoding`

Status: fixed. Found by an independent test of clients, on one node and with no fault.

**How it showed.** A session is in LATIN1. It sends Parse, Bind and Execute for `SET client_encoding = 'UTF8'`, the same for
`INSERT INTO holders VALUES ('Müller')` in UTF-8, and then one Sync. `MÃ¼ller` is committed. A change from UTF8 to LATIN1
fails with `22021` instead. Both came in 3 runs of 3. Both are right on PostgreSQL 15, and here with a Sync after the SET.

**Cause.** It was read in the code. `divide` in `sql/session.go` decodes the text of every statement in a batch before the first runs.

**Fix.** A batch is cut before a statement that is not ASCII, if an earlier one looks as if it set the encoding. If the encoding
changes unannounced, as in a function, such a statement fails with `0A000`. Cutting before every such statement would have cost
transfers their one round.

**Not affected.** By the code, parameters are decoded at their Bind, and so follow the new encoding.

**Test.** `TestAPipelineFollowsAChangeOfEncoding` in `server/node` fails without the fix.
