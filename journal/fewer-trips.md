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

## A fee account

With one fee account that every transfer updates first, we committed 1.4 a second and PostgreSQL 3.6. Transfers that take turns draw
too seldom for their sequences to count as busy, so each turn included six trips for ids. A call whose transaction has queued for a
lock now makes its sequence busy at once, for a minute (`sql/sequence/urgency.go`). The price is gaps in those ids.

A request that had waited for one row also made a trip to recheck the others that it had locked. Their leaseholder now does that as it
answers, if they share a range. In one pair of runs, later than those below, the locked fee account went from 3.1 a second to 3.6.
Moving leases after 16 requests for locks, and not 64 of any kind, made no difference in three runs.

## The gain

These are single runs of 25 s on a shared machine with a load of 80 to 170, so trust the medians more than the tails. They are
from us-east, us-central, us-west, eu-west and eu-central. PostgreSQL's primary is in us-central.

```sh
regionfast bench ledger --schema orm --accounts 100000 --warm-up 12s --duration 25s --rate 100
regionfast bench ledger --schema orm --accounts 100000 --uniform --fee --fee-order first --connections 20 --rate 100
```

| | PostgreSQL | Before | After |
| --- | --- | --- | --- |
| 100 a second: medians, ms | 320; 45; 410; 906; 1,085 | 72; 262; 486; 532; 663 | 82; 153; 226; 262; 302 |
| Its p99 in each run, ms | 1,507; 3,535 | 921; 1,023 | 438; 662; 573 |
| The fee first, a second | 3.6 | 1.4 | 4.9 |
| The fee last | 11.4 | 47.7 | 54 |
| The fee locked | 2.0 | 1.4 | 3.9 |

The ledgers in `clients/` had four clients in each region, and ran side by side. They mostly measure how a starved Python runs.

| | PostgreSQL: a second, in two runs | Its medians in the better, ms | Ours | Our medians |
| --- | --- | --- | --- | --- |
| Django | 65; 45 | 411; 86; 513; 1,077; 1,282 | 69 | 165; 246; 321; 368; 415 |
| SQLAlchemy | 61; 45 | 372; 109; 456; 916; 1,082 | 59 | 213; 294; 378; 415; 469 |
| Rails | 26 | 773; 255; 941; 1,584; 1,771 | 42 | 334; 447; 505; 543; 601 |

With `--uniform` and two cores a region, in three runs on a machine of 32 cores, p99 was 333 to 493 ms at 1,000 a second. At 2,000 it was
331 and 864 ms, and **once the backlog grew.** At 3,000 it always did: every lease is in us-east, whose node is then full.

## With us-east lost

| Load | The longest wait |
| --- | --- |
| 100 a second | 5.9 and **14.1 s**; 4.8 s with the change below |
| The fee last, at 2 a second | 3.1 s |
| The fee locked | 9.5 s; with that change, 9.4, **12.5, 14.9 and 19.8 s** |
| The fee first | **22.2 and 13.5 s**; with it, 4.6 s |
| The queue of jobs, at 100 a second | 2.5 s |

The lost leases scatter over four regions, so each turn at a hot row has trips across the ocean, and its queue grows. Ranges that are
mostly locked now move to their users during an outage too, which takes about ten seconds.
The locked fee account then takes about two a second, which is all that was offered, so its queue does not drain.

Two later runs at ef833857, on a less busy machine, gave 4.8 and 4.5 s with the fee locked. A trace of one showed no lock of a dead gateway and no
long timeout. The queue stood still for 2 s. The accounts' lease then went to eu-west, while the other tables were in us-central, and moved only
after 8 s more, since a range must count 64 requests first. [A patch](results/failover-to-users.patch) names the users' region as first
successor. With it three runs gave 2.7, 5.1 and 6.6 s, which shows no gain, so it is not in use. A silent cut gave **32.4 s** in one run
without it. That fits this ledger's clients, which wait 30 s before they leave a silent node.

## What to do next

- Spread a homeless table's leases over two regions once one node is full.
- Members of groups use no read leases, and locks by key in several partitions still take a trip each.
