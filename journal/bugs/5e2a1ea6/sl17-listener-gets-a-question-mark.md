# SL17. A listener got `?` for a character that its encoding lacks

Status: fixed. It was a lead of an independent test of the connectors.

**How it showed.** A session with `client_encoding` LATIN1 listened, and another sent `5 €`. The listener got `5 ?`. PostgreSQL 15 ends its connection with `22P05`.

**Cause.** A notification was converted as the text of an error is, which must get through whatever it holds.

**Fix.** The listener gets those before it, and its connection then ends with `22P05`, as for any notification that it has missed.
A listener that was idle, one in a transaction and one that notified itself were compared with PostgreSQL. Here the last two first get the answer to their commit, which PostgreSQL leaves out.

**Test.** `TestAListenerGetsNoNotificationThatItsEncodingWouldGarble` in `sql/sqltest` fails without the fix.

**Cost.** Such a listener has to connect again, even if it ignores payloads.
