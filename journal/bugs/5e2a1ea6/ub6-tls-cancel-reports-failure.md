# UB6. A cancel request over TLS is reported to have failed

Status: fixed. Found by an independent test of the late fixes. Release 5e2a1ea6 has it too.

**The promise.** PostgreSQL's clients work, and can cancel a statement.

**To repeat it.** Connect to a node that has `--certs`, with psycopg 3.3 on libpq 18. Run `SELECT pg_sleep(3)`, and call `cancel_safe()` from another thread.

The statement ends with `57014`, but the call raises "cancellation failed", with "SSL error: unexpected eof while reading". That was so in 4 of 4 calls on each of three builds.
PostgreSQL 15 with TLS passes, and so does a plain cancel request to the node.

**Cause** (read). `sql/pgwire/conn.go` closed the bare socket, so the client got no `close_notify`. It waits for a clean end as the answer to its request.

**Fix.** The node sends that alert after a cancel request.

**Test.** `TestAnEncryptedCancelRequestEndsCleanly` in `sql/pgwire` fails without the fix. The steps above pass on a real node.
