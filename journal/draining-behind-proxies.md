# Draining a node behind a proxy

**Problem, and how we knew.** In a trial, a rolling restart stalled the clients of PgBouncer for 9 s, and its log blamed `server_login_retry`.

After one failed login PgBouncer opens no connection for that long, which is 15 s by default. A drained node failed its check of readiness and turned
logins away at the same instant, and HAProxy went on sending it some until two checks had failed. Then HAProxy cut the node's remaining sessions.

| Option | Verdict |
| --- | --- |
| Close the port | HAProxy then tries another node by itself. But it also marks this one down, and cuts the transactions that are finishing there. |
| Fail the check for a while before the drain | HAProxy cuts those sessions too. |
| **Answer 404 for 1.5 s before the drain, to a proxy that has asked for that** | HAProxy sends no new session, and leaves the old ones alone. A cluster with no such proxy drains as fast as before. |
| `server_login_retry = 0` | This was our first example. While no node answered, PgBouncer tried so fast that it wrote 678 MB of log in two minutes. |
| **`server_login_retry = 0.1`** | It is the only remedy if PgBouncer is given the nodes themselves. |
