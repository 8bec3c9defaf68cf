# An overload of the executor waits at the gateways

**Status:** in use since e030209, and [measured](results/2027-01-02-losses.md) after a loss. `kv/admission/lanes.go` has the gateway's
side, and `kv/txn/turn.go` the executor's.

## The problem, and how we knew

With the standard skew, `bench ledger --function` answered 4,282 transfers a second when 5,000 were offered, and 1,054
when 8,000 were. pgledger on one account held 2,000/s, and fell to 1,198 at 3,000. The executor refused a newcomer at
once, and its client was back in 200 ms: half a million refusals in nine seconds. Other transactions wait for
[credits](credits.md) at their gateway, and are refused after 700 ms. Shipments needed none.

## The options

The executor cannot grant credits as a leaseholder does. Its limit is one core for each row, and it learns a
transaction's rows only by running it. So the gateway must find its share from the refusals.

| Option | Result |
| --- | --- |
| Only delay the refusals | Not built. Nothing would bound the work under way, and the oldest would not go first. |
| One limit for all of a gateway's shipments | Not built. One application's hot row would hold back every other's. |
| A limit for each statement, halved after several refusals (5975bd8) | 4,506 a second of 8,000, and the waits were normal in the next step. But a second run answered 1,800, and pgledger fell from 2,836 to 1,770 when 4,500 were offered. |
| **The same, but a refusal or a late answer costs one credit, and eight timely answers earn one** | In a model of the executor it uses all the room, and one shipment in nine is refused (`TestALaneSettlesWhereTheExecutorIsFull`). |

The second run of the third option had 60,000 client timeouts. We found two causes by reading, and neither is confirmed.
A refusal's pause came on top of the waits before it. And with Zipf's skew members wait in many short queues that hang on
each other, of which none looked crowded (b2f2c4b).

The host of our machine then began to take up to 13 of its 32 cores, and no later run says anything about the design.
It may have spoiled that second run too. [The results](results/2027-01-01-ledgers.md) list them all.

**Late answers no longer count one by one.** They did at first, and [closed the lanes](bugs/new-lane-closed-by-late-group.md)
after every failover.

**Tried, and dropped: running at the gateway what the lane has no room for,** unless it is known to be contended. The cold
transfers of a backlog were then through in ten seconds. But they kept changing the groups' warm rows, so the hot rows
hardly committed, their lanes stayed full, and that state lasted.

## Raising the limit itself

- The executor kept the rows of its last two seconds in a B-tree, under its mutex. They are now in a hash table, and are
  put in order only if some member scans.
- A routine did some bookkeeping before each of its expressions. Without it, a transfer of pgledger takes a fifth less
  CPU (c7d3cb2).

pgledger then made 2,836 transfers a second on one account, with a growing queue. The goal of 3,000 at a p99 of 400 ms is
missed: the SQL of one transfer still takes about 0.3 ms, and the profile of that is flat.
