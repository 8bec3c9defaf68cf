# An ORM's transfer in one trip and one round

**Status:** in use. It replaces the ceilings of [an earlier entry](fewer-trips.md).

**Problem, and how we knew.** An ORM's transfer reads a fee, locks two accounts, updates them, and makes three INSERTs. With real locks the floor is one trip for
the lock and one round for the commit. A trace of each statement showed five waits across the WAN with three nodes in a region, and twelve with one.
Sequences were one cause, and have [an entry of their own](sequences-by-region.md).

## New unique keys

Each INSERT of a uuid locked the key at its leaseholder, while the transaction held its accounts.

| Option | Verdict |
| --- | --- |
| Ceilings: ask for an index's highest key beside the previous lock | It was exact, but served only serials, and only after a lock. Deleted. |
| Take the lock in the background, and do not wait | Not built. It costs the same messages, and a second INSERT that does not wait either is not kept out by it. |
| Assume that the key is free | Not built. Every duplicate would then be found only at the commit, even one that is a year old. |
| **Presume it free if the region's replica has never seen it** | The replica has every prepare from more than about one trip ago, so only a true race is found late. |

The first draft only checked the key again at the commit. But a ledger's unique reference is often its idempotency key. The repeat of a payment would insert the
reference, lock the account, see that the first attempt had taken the money, and tell its user that the funds were lacking. No serial order gives that. So the keys
are confirmed before the client sees an error, or any row that is newer than the replica's view. That check travels beside the request that reads, and so adds no trip.

A key with a version but no row is not presumed. The peek shows prepares as if they had committed, so the deletion may yet abort.

**The cost.** An INSERT no longer keeps a second INSERT of its key waiting, unless it is near its lease or under a savepoint. A race's loser does all its work before it gets `23505`.
