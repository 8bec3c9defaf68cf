# Finding out afterwards who held a lock, and what the last hour was like

**Problem, and how we knew.** In a trial, a client kept its locks for 8 s. The slow log and the metrics showed the delay, but nothing tied it to that client.
The console's charts began empty, just when an operator opened them.

## Long waits for locks

| Option | Verdict |
| --- | --- |
| A timer in each wait, as in PostgreSQL | Not built. Waits begin in several places, and each would pay for the timer. |
| The leaseholder notes its long queues | Not built. It knows transactions, and not their sessions or statements. |
| **Each node looks at its waiters ten times a second** | Chosen. It reads the edges that the search for deadlocks keeps anyway. A wait is timed only to 100 ms, and one under half a second is not kept. |

A node asks only the waiter's and the holder's own nodes who they are. A survey of all nodes would send every session of the cluster, just when it is in trouble.

**A wrong guess.** The first version looked each waiter up among its node's own sessions. It worked on one node, and found nothing on three, where the waiter's session was not on the node that showed its wait.
A one-shot transaction that meets a lock is shipped to the executor, and waits there. That is the usual case for a payment, so a waiter is now identified like a holder, by asking its node.

## The console's last hour

Each node keeps its own commits in 360 periods of ten seconds, and the page asks once for their sum. Periods are added up by their age, so no wall clock is compared.
To have each node poll all the others would keep the commits of a node that has died, but would cost messages with the square of the nodes while nobody looks.
We saw the page in Chromium beside the demo, with three minutes of history as it opened. We have not seen the dashboard in Grafana, which we could not install. A test asks a real Prometheus each of its queries.
