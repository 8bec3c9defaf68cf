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

[A script](results/drain-behind-proxies.py) took the manual's steps on three nodes, forward, back and forward again, which is nine drains. Four clients paid through each of
seven ways at once, with HAProxy 2.6 and PgBouncer 1.18 and without TLS. This is one run on a busy machine. All 15,960 payments were stored once.

| Way | Payments | Sent again | Longest, s |
| --- | --- | --- | --- |
| HAProxy, as the example was | 2,433 | 20 | 0.85 |
| HAProxy, with the notice | 2,503 | 19 | 0.14 |
| PgBouncer's defaults, before HAProxy as it was | 1,902 | 11 | 9.49 |
| PgBouncer's defaults, before HAProxy with the notice | 2,472 | 6 | 0.15 |
| PgBouncer's example, before HAProxy with the notice | 2,462 | 6 | 0.15 |
| PgBouncer's defaults, with a list of nodes | 1,683 | 12 | 6.41 |
| PgBouncer's example, with a list of nodes | 2,505 | 5 | 0.15 |

So each remedy ends the stall by itself. A client is still sent `57P01` when its session ends, and must connect again. No message of PostgreSQL's protocol asks a client to leave without an error.
