# S16. Listeners' queues were bounded one by one, but not for the node

Status: fixed.

**How it showed.** 120 listeners that were inside a transaction, each on a channel of its own, killed the node once 1.4
GB of notifications waited.

**Cause.** Each could hold 32 MiB, and nothing added them up.

**Fix.** All the queues of a node may hold 128 MiB, where a notification that several wait for counts once. Beyond that,
the listener with the longest queue loses its connection with `53000`.

**Test.** `TestTheQueuesOfAllListenersAreBoundedTogether` in `sql/notify`.

**Cost.** None.
