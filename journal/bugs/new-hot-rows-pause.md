# Clients that deadlock on hot rows can stop them for a few seconds

Status: partly fixed. No promise is broken.

**How it showed.** `TestGroupsDoNotWaitForASlowMember` wants 16 commits in 2 s, and fails in about one seed in a thousand,
none of which CI runs. In the four that we looked at, the pauses are the same whether its slow member sleeps for 3 s or for 8.
With no slow member at all, six of some 3,000 seeds fell short too. In the worst, 16 commits took 4.7 s.

**Cause.** Its sixteen clients add to two hot rows and lock them, in any order. Additions share a lock, so two that then want
the row for themselves wait for each other. Such a cycle is ended without an error: a waiter withdraws its request, and if that
does not help, another overtakes. Each step takes trips between regions, and the other clients queue meanwhile. That was traced in
one seed, where it took 1.6 s. The others were not traced to the end.

Not every such failure is the database's. In seed 293040240 there was no deadlock until the pause was over. One client had locked both hot rows
and kept them for 1.3 s with no wait for a lock: the simulator's clients now and then idle for up to 1.5 s between two statements.

**Fix.** We took the idling out of the clients, and counted the commits in 4,000 windows of 2 s, over 400 seeds.

| | The worst three windows | Median |
| --- | --- | --- |
| Before | 12, 24, 25 | 94 |
| Overtake sharers before withdrawing (our first guess; not kept) | 10, 12, 24 | 94 |
| **Withdraw only if that can help** | 26, 26, 29 | 95 |

In the worst window a real deadlock lasted 1.8 s. Its victim withdrew twice with nothing to give back, and each time stayed out of the
search for 0.8 s. A request now withdraws only if it has another new lock that it could give back, or if the very row that it waits for is one whose lock
it has lost. A withdrawal that could help, and does not, still costs that time.

**Test.** `TestARealDeadlockEndsWithNoUselessWithdrawal` fails without the fix. `TestClientsThatDeadlockOnHotRowsDoNotStopThemForSeconds` in `sim` is expected to fail, and tries seeds until one
does. It does demand that commits go on within 10 s.

**Cost.** None.

**Known issue.** If many transactions first add to hot rows and then lock them, or lock them in different orders, those rows
now and then take few writes or none for up to about 5 s.
