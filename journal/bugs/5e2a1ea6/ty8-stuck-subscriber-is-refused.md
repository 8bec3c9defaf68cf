# TY8. A subscriber that changes its publications, and then stops for a while, is refused for good

Status: fixed. Found by an independent test of the drivers and connectors, on 08335469. [The fix of TY1](ty1-changed-publications-refuse-a-subscriber.md) misses it.

**Promise.** A consumer can reconnect to any node, after any fault. Only a position of a lost history gets `22023`.

**How it shows.**

1. Follow the steps of TY1: restart the node, have the subscriber fall behind on `b`, and drop the publication `pb` from its subscription.
2. On the subscriber, set `wal_retrieve_retry_interval` to 1 s, and insert row 2 into `a`.
3. On the node, insert rows 2 to 81 into `a`, two a second. The subscriber stops at the duplicate key, and keeps trying.
4. Delete the subscriber's row 2.

Every try now gets "requested starting point ... is not known to be in this cluster's history". That was so in two runs of two. Without the restart it goes on.

**Cause (read).** `Slot.follow` in `sql/feed/followed.go` forgets the earlier publications at once, if the catalog has not changed since they were named.
Only `Slot.Proven` then vouches for the position, and the ends of eight later transactions push it out of that.

**Fix.** A slot keeps the last eight lists of publications that its streams have named.

**Test.** `TestASlotRemembersItsLatestPublications` in `sql/feed` checks the list. It calls a new function, so it was not run without the fix.
