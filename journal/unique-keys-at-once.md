# A unique key is checked when it is written

**Status:** in use. It makes [the late check](orm-trips.md#new-unique-keys) a setting, which is off by default.

**Problem, and how we knew.** Release 0.1.0 let an INSERT succeed if the region's replica had never seen its key, and left the check to the commit. We had written that
"only a true race is found late". That was wrong. A commit in us-central is acknowledged in 42 ms and reaches eu-central in 57, so a transaction that began afterwards was told that the key
was free in 29 and in 30 tries of 30 ([DA1](bugs/94960018/da1-insert-succeeds-on-a-committed-key.md)). An application that claims a reference and then charges a card charged it twice.

| Option | Verdict |
| --- | --- |
| Ask the replica for a fresher view | It cannot know of an open transaction's key, and to be fresh it must ask the leaseholder, which is the trip. |
| Keep the default, and document ways out | That was 0.1.0. A program that is right on PostgreSQL was wrong here. |
| Delete the late check | The simplest, but an ORM that can accept it would lose a trip for each INSERT. |
| **Lock at once, unless the key is random or a setting accepts the late error** | Chosen. |

**Random keys.** A key is random if one of its columns has a UUID that the running statement has drawn. The session's `Env` keeps the last two, and a new statement clears them, since a client may
have been shown the value. This goes by values and not by the plan, so a trigger or a cast cannot fool it. A UUID that the client makes is not random to the server: a retry sends it again.

**Older nodes.** A node of 0.1.0 passes over a role's or a database's setting that it does not know, and so does its executor in a shipment. So the setting needs no version of the cluster. Two uses would
fail there. `regionfast restore --table` resets every parameter by name, and leaves this one out. A routine's `SET` clause may not name it.

## What it costs

`TestAnORMsLedger` counts the trips. Each INSERT of a key that is not random takes one more, so a transfer with three INSERTs makes four before its commit, where it made one. It holds its accounts meanwhile.

We ran `bench ledger --schema orm --accounts 20000 --rate 20 --warm-up 10s --duration 20s --connections 300` against a new cluster from `checks/rig` for each run, with three nodes in a region, on four cores.
The two sides took turns, and the machine's load was 41 to 90. [The manual](../docs/fast-transactions.md#checking-unique-keys-late) has all twelve runs.

We expected 200 ms more in every case, and were wrong. By default p50 was 352 to 358 ms on both sides, since an INSERT with a `bigserial` id waits for the clock about as long as its check takes, and the two overlap.
With `order_open_draws` off, p50 went from 142 to 147 ms to 336 to 344. A ledger whose clients make their own UUIDs should pay the same, but we did not measure one.

## The late check's own rules

The setting keeps the old path alive, so its bugs were mended too: [TA3](bugs/94960018/ta3-update-shows-a-twins-row.md), [TA5](bugs/94960018/ta5-for-update-of-a-new-row-locks-nothing.md),
[TA6](bugs/94960018/ta6-repeat-of-a-payment-deadlocks.md) and [TA7](bugs/94960018/ta7-two-duplicates-give-an-internal-error.md). Two more leads came with them.

- A `lock_timeout` around an INSERT bounded nothing once its wait had moved to the COMMIT. A statement under a `lock_timeout` now checks at once.
- A batch job's fence does not know of a presumed key, so its commit waits behind the fence. That is what an INSERT a moment later would have done, and we left it.
