# TY1. After a restart, a subscriber that changes its publications is refused for good

Status: fixed. Found by an independent test of the drivers and connectors. 5e2a1ea6 has it too. It comes of [the fix of KB14](../new-consumer-skips-after-folders-are-put-back.md).

**Promise.** A consumer can reconnect to any node, after any fault. Only a position of a lost history gets `22023`.

**How it shows.**

1. PostgreSQL subscribes to a lone node's publications `pa` and `pb`, of the tables `a` and `b`. Stop the node with SIGTERM, and start it again.
2. Have the subscriber fall behind: a trigger there sleeps 10 ms for each row of `b`, and the node commits 1,000 inserts into `b`, one by one.
3. Once it has 100 of them, run `ALTER SUBSCRIPTION ... DROP PUBLICATION pb` on PostgreSQL.

Every try now gets "requested starting point ... is not known to be in this cluster's history", and `a` gets no more rows.
That was so in two runs of two. It goes on without the restart, or if it is not behind. By the code, the danger lasts for a week after each cold start.

**Cause (read).** `hasCommitAt` in `sql/feed/fork.go` looks the position up under the publications of the new stream. That transaction wrote only `b`, so it is not found.
`Slot.Foreign` then keeps the refusal, even if the publication is added again.

**Fix.** A position that is not found under the new publications is looked up under those that the slot's earlier streams have named.
We did not look in all tables, which would let more positions of a lost history pass.

**Test.** `TestAConsumerMayChangeItsPublicationsAfterARestart` in `server/node`, which was seen to fail without the fix.

**Cost.** A position that is refused is looked up once more for each such list of names.
