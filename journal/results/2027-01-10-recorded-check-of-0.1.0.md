# A recorded check of 0.1.0, and of the builds after it

Somebody who had written none of 0.1.0 tested it on real processes, and then mended what that found. Every run is listed, the failed ones too.
The clusters had three nodes in each of five regions, the real round trips, TLS, a role with a password, and a boot id for each node, unless a row says otherwise.
Each had eight cores, ahead of other work on a machine of 32. That work kept the load average at 150 to 420, so the times here are no benchmarks.

## What was found

| Find | State |
| --- | --- |
| **Wrong rows.** A subquery with `GROUP BY ctid` matched no row. A `ctid` that came through an alias, a scalar subquery or an array could be compared with a literal, and then matched the wrong rows. | Fixed in dfc7eca5 |
| **A stall that did not end.** After an overload, additions to a merchant's row waited behind the executor's [joint locks](../joint-locks.md#wrong-guesses-and-what-failed) until the test stopped, eight minutes later. | Fixed |
| While a node sent some clients away, the example's HAProxy cut all of its sessions. That included open transactions, and the locks, listeners and temporary tables that the manual says stay. | Fixed |
| A psycopg pipeline around `transaction()` reports a lost connection after its commit, in half of the cases in which its session is ended. | That is a commit in doubt, and its key covers it. The manual now says so. |
