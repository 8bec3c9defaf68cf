# A trip only for a lock or the commit

**Problem, and how we knew.** We logged each call of the router under `bench ledger --schema orm --rate 100`. Within seconds every
lease had gone to us-east, which is best for a load from all regions, so placement needed no change. A transfer then made these trips.

| Statement | Before | After | Why |
| --- | --- | --- | --- |
| Look up the fee | 2 | 0 | [read leases](read-leases.md) |
| Lock two accounts, and update them | 1 | 1 | |
| Insert the transfer, which has a unique reference | 1 | 1 | |
| Insert the entries | 1 | 0 | ceilings |
| Insert the outbox's row | 1 | 0 | ceilings |
| Commit | a round | a round | |

The inserts matter most, since the accounts are locked meanwhile. They set the p99, which is the busiest payee's queue.

## Ceilings

An INSERT must say at once if its key is taken, and a serial's can be, by a row that was given its id by hand.

| Option | Verdict |
| --- | --- |
| Assume that a drawn key is free, perhaps after a peek | Not built. Behind a lagging replica a client would be told that a duplicate had been inserted. |
| A read lease against keys that were not drawn | Not built. Each split of a busy table's last range would stop its inserts for a second. |
| **Ask for the index's highest key, beside the previous lock** | It is a fresh read, so it needs no new rule. |

A node learns which indexes follow a lock in which table (`kv/txn/heat/tails.go`). Only keys from the column's own sequence use a
ceiling. An application's rising key may be an idempotency key, whose second INSERT must wait for the first and get `23505`.

## An index and its rows

The gateway peeks at its region's copy of the index, and asks for those rows beside the real read (`kv/txn/foresee.go`). One row
may be locked that way, if it is free. Vouchers for the index and the guessed rows would have needed no new code, but they wait a
round longer for any row that is being written. Partitions already shared a trip from three up, and now do from two. A statement's
checks already shared one.
