# TT2. After a plain restart, a sound subscriber is refused for good

Status: fixed. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too. It comes of the fix of KB14.

**Promise.** A consumer can reconnect to any node, after any fault. Only a position of a lost history gets `22023`.

**How it shows.**

1. PostgreSQL subscribes to a lone node's table, which has row 1. Stop the node with SIGTERM, and start it again.
2. Delete row 1 on PostgreSQL. On the node, insert row 2, and at once delete row 1 in another transaction.
3. Wait 400 s, which is over `version_retention`. Then disable and enable the subscription.

Every try now gets "requested starting point ... is not known to be in this cluster's history", and a hint to start from a new snapshot.
The slot is `reserved`, and no folder was put back. That was so in two runs of two. Without the restart, it goes on.

**Cause (read).** PostgreSQL resumes from the last transaction that changed something there. That position is in doubt, since the subscriber had none of its own at the restart.
`Slot.Proven` has only the last end of each second, and only eight of those. So `hasCommitAt` in `sql/feed/fork.go` looks the commit up, and takes `kv.ErrTooOld` for a no.
A published table that the subscriber has not refreshed into its subscription should do the same as the deletion.

**Fix.** A confirmed position that can no longer be looked up passes if it has this history's tag.

**Test.** `TestASubscriberResumesFromATransactionWhoseHistoryIsCollected` in `sql/feed`.

**Cost.** If whole machines were put back, and a second reader has confirmed past a lost position so long ago, that position passes once in 255.
