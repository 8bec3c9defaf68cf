# FOR UPDATE did not wait for FOR SHARE

Status: fixed.

**How it showed.** Ten writers took one row `FOR SHARE`, and then inserted an event with a serial id. A reader took that row
`FOR UPDATE`, and asked for higher ids. In PostgreSQL it waits for the writers under way, and misses nothing. Over five
regions it missed 41 of 427 events. Every history was serializable.

**Cause.** `FOR SHARE` was a plain read.

**Fix.** It takes the lock that additions share, with nothing to add (`kv/txn/share.go`). A speculative run takes none, and
starts again with locks if it comes to draw under `CACHE 1`. A transaction that has drawn commits only if it has held the lock
all along, so a failover costs it a `40001`, and costs the reader no event. The same run now gives 257 of 257.

At first `FOR SHARE NOWAIT` was still `FOR UPDATE`, and so failed beside a mere sharer. It and `SKIP LOCKED` now share too.
For a while, a writer that had skipped a row with `FOR SHARE SKIP LOCKED` had therefore read it, and got `40001` if the row then
changed. Such a scan now reads outside its transaction, as for `FOR UPDATE SKIP LOCKED`, but at the transaction's snapshot. The
rows that it returns are read again, which takes a trip.

To take the lock only at the draw would have changed less. But it would lock rows in another order than the application's.

[What is still not ordered](new-shared-locks-order-nothing.md) has its own page.

**Test.** `server/node/share_test.go`, and `sim/share_test.go` with two planted bugs.

**Cost.** Speed. `FOR SHARE` takes a trip more unless it speculates, and it waits and makes others wait, as in PostgreSQL. With 50
clients, in one run of 10 s each, and an INSERT of a serial at the end:

| The transaction | Before, a second | After |
| --- | --- | --- |
| `FOR SHARE` of one of eight rows, interactive | 125 | 120 |
| the same, whole | 160 | 128 |
| `FOR SHARE` of one row, and then an update of one hot account, whole | 154 | 4 |

The last can no longer join a group. `FOR KEY SHARE` or `CACHE 100` lets it again. `FOR SHARE NOWAIT` cannot either.
The locks count towards a transaction's memory, and `FOR SHARE` of 400,000 rows takes 3 s in place of 0.4 s.

Protocol and log: an item has the flag `Shares`, in a byte whose unknown bits older builds ignore.
