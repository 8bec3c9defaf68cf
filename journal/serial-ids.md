# Serial ids with no trip

## The problem, and how we knew

Rails, Django and JPA give every table a `bigint` serial. [K6's fix](bugs/k6-sequence-goes-backwards.md) made each statement that
draws wait two trips, and [ids under a lock](bugs/new-ids-under-a-lock-without-a-write.md) stopped additions commuting. An
SQLAlchemy ledger made 22 transfers a second where PostgreSQL made 91, and the standard transfer with `bigserial` keys collapsed
at 3,000 a second. The floor is no trip for the id, and one round for the commit.

## The design

Each value comes with a timestamp, *behind*. Its transaction commits above that, and all that commit up to it have lower values.
Place keys and versions already rested on that sentence, so they needed no change. There are three ways to make it true.

| The sequence is | Behind is | Where, in `sql/sequence` |
| --- | --- | --- |
| quiet | the commit of the value's reservation | `ordered.go` |
| busy on one node | that node's `Latest`, while it holds the right | `right.go` |
| busy on several | the end of the tick of `Latest`, whose values a stored span gives out | `schedule.go` |

The stored position is always beyond all that a right or a span can yield. So backups, restores and dumps of the row need no new
rule, and a reservation beside a span is in order if it commits after that span. A bulk statement uses exactly that.

## Groups or exact commits

With all five regions on three shared cores, at 300 transfers a second, exact commits gave a p50 of 114 ms and a p99 of 159 ms.

## Wrong guesses

- Exact and plain values first shared a node's run. A plain value of a later node could then commit before an exact one of the same
  tick. All plain runs now come first.
- A block was to commit at the end of the last span. The model found that the span's last exact commits lie one tick later.
- "After one miss, take locks" cannot recover. One exclusive lock on the hot row refuses every exact commit for a trip, and all of
  those then take locks. So a run that misses draws again, and all nodes give up only in the same fifth of each two seconds.
- Members that only add made their row count as hot, so nobody ever went back from groups. That was [U4](bugs/u4-payments-stay-shipped.md).
