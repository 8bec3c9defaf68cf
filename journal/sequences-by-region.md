# A sequence has one holder, and the holder decides

**Status:** in use. It replaces the rules of [serial ids](serial-ids.md) by which each node chose for itself.

**Problem, and how we knew.** An ORM's transfer that takes three serial ids took 207 ms beside its leases, where PostgreSQL took 47. All its
clients were in us-central, but on three nodes. Each node took the other two for a sign that the sequence was shared, so the values followed the
cluster's time, and each of the three INSERTs [waited that time out](bugs/5e2a1ea6/kb19-serial-below-an-open-transactions.md) under its locks.
With clients in five regions and 5 transfers a second, no node of the 15 saw enough calls to start a schedule. So each value took two trips, and the
lighter load was the slower one: 659 ms against 353. A 32-bit `serial` can have no schedule, and took 630 ms at any rate.

| Option | Verdict |
| --- | --- |
| Never wait inside an open transaction | It gives 75 ms, but gives up an order that PostgreSQL has. It is now the setting `regionfast.order_open_draws`. |
| A right for a region, shared by its nodes in runs, as a schedule's ticks are | Not built. Two nodes' values would still be in order only after a wait, and a 32-bit column cannot afford the runs. |
| Gossip each node's calls, and let all nodes apply one rule | Not built. It decides for the cluster, but one region still has no single counter. |
| **One node holds the right, and lends values to all others** | One counter needs no wait. The holder sees every call, so it can also decide. |

## The design

A node that finds the row written within the last five seconds takes the right, and the row names it. Others then borrow their blocks from it
(`sql/sequence/loans.go`). A loan takes the place of a reservation, so the calls of a node still share one, and nothing above the allocator changed.
A refusal or a silence sends the node to the row, where any reservation is in order as before. So the holder is needed only for speed.

When the holder's callers have changed region six times in ten seconds, it ends its right under the row's lock, and starts a schedule in the same commit.
The row then lists the regions that draw, and the schedule is extended while two entries are under 30 s old (`sharing.go`). In a cluster of up to 64 nodes all
are told, and follow the schedule in the background. Without that, each node's first call would pay a trip for each sequence.

Whole transactions on hot rows count as a region of their own. Only a schedule lets them commit exactly, and they pay no wait for it.

## What it costs

- A sequence in use costs three commits a second for its right. Before, only a busy one did.
- If the holder is killed, at least 32 values are skipped, as after a crash of PostgreSQL. Calls on all nodes wait for up to 1.2 s. A backup skips them too.
- A node does not give the unused part of a loan back. It asks for as many values as its last statement took, so statements of varying size leave small gaps.
- A 32-bit sequence that several regions use costs each statement a trip to the holder, and the holder does not move to the middle.

## What failed, and wrong guesses

- **The holder refused loans while it refilled its block,** since its right is suspended then. The borrower went to the row, which ended the right and threw its
  stock away. `TestABusySequenceSkipsLittleIfAnIntegerRefersToItsValues` found that over half of all values were skipped. A loan now waits for the refill.
- **At first any node could start a schedule while another had the right.** Its spans then began when the right ended, up to a second ahead, and calls that could not wait took blocks
  beyond them. From a cold start at 600 whole transfers a second, 40 transactions waited 3.8 s for such a block's time, and one run had a p99 of 8.4 s where the old code had 2.0.
  Now a borrower tells the holder of its hot rows, and a statement that has begun on a loan may go on under the schedule.
- **A peek at the region's replica** could replace the background reads of a schedule. We did not build it, because a peek cannot tell whether a `setval` has wiped
  the schedule that it shows.
- We looked for a shorter wait than the clock's uncertainty when several regions draw. A value must be drawn at `Latest` to be above all that were answered, and can be
  answered only when `Earliest` has passed it. A trip to one counter in us-central is shorter in America, and longer in Europe.

[The figures](orm-trips.md) are with those of the other changes for an ORM.
