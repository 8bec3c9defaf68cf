# TF3. A poller whose lock is an UPDATE skips committed rows

Status: fixed. Found by an independent test of the fix of [L3](l3-mark-under-a-lock.md), on three nodes and with no fault. 5e2a1ea6 has it too.

**How it showed.** Two writers and a poller each use their own node, and send each transaction whole.

```sql
-- A writer, with pauses of up to 200 ms:
BEGIN; UPDATE streams SET n = n + 1 WHERE id = 1; INSERT INTO events DEFAULT VALUES;
SELECT sum(i) FROM generate_series(1, 300000) i; COMMIT;
-- The poller, every 50 ms. It takes last_value as its next mark:
BEGIN; UPDATE streams SET n = n + 1 WHERE id = 1; SELECT last_value FROM events_id_seq;
SELECT id FROM events WHERE id > :mark; COMMIT;
```

In 5 runs of 5, a poller never saw one or two of its 36 to 84 committed ids. That came with this UPDATE, with `SET at = now()`, and with `SET name = name`.
It missed none with `FOR UPDATE` as the lock, on PostgreSQL, or in one run on a single node.

**Cause** (read). All three are shipped. A member keeps the executor's block from run to run, and counts on that node's own order for the writes of
other members. If another node had reserved since, the poller's mark lay beyond that block. The writer ran again after the poller, and drew from it.

**Fix.** Once a node has shown a position that is not its own last value, no call draws from a block that began before then.

**Test.** `TestANodeDrawsNothingBehindAMarkThatItHasShown` in `sql`, which fails without the fix. The three nodes then missed nothing in three runs.

**Cost.** The next such call makes a reservation.
