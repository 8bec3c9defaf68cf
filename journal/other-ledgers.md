# Forty-one ways to write a transfer

**Status:** the cures are in use. `sql/speculate.go` and `sql/ship.go` have most of them.

## The problem, and how we knew

[Speculation](speculation.md) and [group commit](group-commit.md) had been measured with two ledgers: pgledger and our
own function. Neither has a sequence, a trigger or an exception handler. So we wrote the same transfer in 41 ways, and
ran each on `regionfast demo`. First one client in each region used accounts of its own. Then 100 clients used one
account. Each run ended by following every running balance, and none found a wrong one.

The variants had numeric balances, `bigserial` and uuid keys, and these ways to read the balance:

- `FOR UPDATE` with `ORDER BY`, `FOR NO KEY UPDATE`, `FOR SHARE`, through a unique index and a join, or in dynamic SQL;
- a `BEFORE` trigger, with and without a deferred constraint trigger; a CTE; an upsert; `MERGE`; a procedure;
- the latest entry or the sum of all entries, under an advisory lock, a row lock, or none; a hash chain with a counter;
- idempotency by `ON CONFLICT`, by a `SELECT`, and by catching the unique violation;
- prepared, unnamed and literal statements, sent as one call, as a batch, or as one query string.

## What we found

These are single runs of 2 or 3 s on a busy machine. One round from eu-central is 100 ms. With 100 clients that each
wait for their answer, 500 commits a second is all that they can ask for.

| The transfer | From eu-central, ms: before, after | On one account, commits/s: before, after |
| --- | --- | --- |
| Any that has a serial column, in its first minute | 190 to 670, 100 | not run, 500 |
| With `SAVEPOINT` and `RELEASE` | 99, 101 | 8, 526 |
| With `FOR UPDATE NOWAIT` | 191, 103 | 9, 500 |
| With `pg_try_advisory_xact_lock` on its request's key | 386, 102 | 8, 554 |
| With `LOCK TABLE` in its function | 475, 101 | 7, 475 |
| It inserts both accounts, and catches the unique violations | 574, 572 | 3, and after 15 s 298 for 50 clients |
| It loops over a cursor | 472, unchanged | 5, unchanged |
| It sums the account's entries, and there are over 2,048 | a trip for each read | a few, unchanged |

The cliff is always the same. Something sends the transaction back to take locks, and a locked row changes hands a few
times a second.

## The choices

**A slow run.** One run of over 500 ms barred its statement from speculating for a minute. A failover or a stalled node
did that as well as a sequence. We could have raised the limit, but it also ends the loops that outdated rows cause. So
the wait for a sequence is excused, for up to 3 s, and a bar takes two slow runs with no timely one between them.

**NOWAIT.** A member was sent back at once, since a group may have to wait for a lock. But members run one at a time, so
among them the lock is always free. A member now goes back only if a transaction outside the groups holds that very
lock. Sending it back for any wait of its group would have put it in the hot row's queue, and so caused the next wait.

**A guess that is always wrong.** The first run assumes that an inserted key is free, so it never reads the hot row, and
nothing notices the contention.

| Option | Verdict |
| --- | --- |
| Ship whatever has guessed wrong | Built, and replaced before it was committed. It made 526 commits a second at once. But a declined addition is a wrong guess too, and as a member it would read the merchant's row, and so lock out the additions that commute. |
| Speculate a second time, with no assumptions | Not built. It is the best for separate accounts, but it needs a new argument for errors that a handler has seen. |
| **Ship it if its statement has lately met contention, or has queued for locks** | Chosen. Nothing that commutes comes here. The first clients on a hot row still take locks, until one of them has waited 1.6 s. |

## What is left

- The latest entry by `serial` id was not the latest, as each node had its own block of a sequence. That has since been
  [mended](bugs/k6-sequence-goes-backwards.md), for two trips in each statement that draws.
- Two repeats that end at a unique key, on one account within 4 s, make the gateway suspect that account of contention.
  With a tenth of all calls repeats on ten accounts, every call was shipped: 210 ms from eu-central, and not 100.
- A large transaction, or one that sleeps, holds up a hot row while it runs with locks: 1.4 s for 30,000 inserts. Endless
  loops, errors, cancellations and memory bombs left the others' longest wait under 0.5 s. The exception is a loop
  whose request is over 128 KiB, which is never shipped.

## Wrong guesses

- Half of the variants seemed to take two rounds on separate accounts. They called functions of one name in different
  schemas, and the node counts contention by the statement's text. So one variant's hot row had the next one shipped.
  That hid a real fault. The count fell only with runs, and not with time, so a statement that had once been hot was
  shipped for its next hundred runs on each node, even minutes later. It now ends 3 s after the last contended run.
