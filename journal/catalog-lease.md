# A lease makes the catalog part of the snapshot

**Status.** In use since dfcf2c9. The comment of package `kv/cataloglease` explains the protocol, and
`sql/catalog/pin.go` a transaction's side of it. The wait for a lost node, under "The price", has since fallen to 4 s:
see [the guarantors](bugs/a7-schema-changes-wait.md).

## The problem, and how we knew

Every node caches the catalog. Until eb4638d the only check on that cache was [a schema barrier](schema-barriers.md): a range
turned away requests that were planned before *its own table* last changed. All else was polled once a second, and the
documents called that "up to a second late". A test from outside showed what it meant. A replaced view charged the old
fee, an acknowledged INSERT went to a table that a new one had hidden, a restarted sequence repeated an invoice number,
and a node that had been cut off for 40 s still called an old function. Each is a transaction that no serial order
explains.

So a transaction must see the whole catalog as of its own timestamp. A transfer must make no trip for that, losing the
catalog's leaseholder must not stall other ranges, and a migration of hundreds of statements must stay quick.

## The options

1. **Fence every table,** for any change that is not one table's own. eb4638d already did that to replace a function. It
   would have to do it for every CREATE too, since a new name can hide an old one, and would still need a lease for
   statements that touch no table.
2. **A lease that is handed back whole.** Every node stops committing, the change commits, and every node reloads. We
   built it by taking the three `Overlaps` tests out of option 3; the first of them is the planted bug "a notice stops
   everybody".
3. **A lease, with notices that name what changes.** Only the transactions that have read those entries stop.

`BenchmarkSchemaChanges` in `internal/lab/localcluster` makes 20 changes of each kind on five nodes, while a client updates
an unrelated table of 5,000 ranges (`-benchtime 20x -ranges 5000`, and `-bin` for the other builds). An update takes 67
ms with no change under way. These are single runs on a busy machine, in milliseconds, nearly all of them round trips.

| | Replace a function, from us-east / eu-central | Unrelated update meanwhile, median / slowest | Create a table, from us-east / eu-central |
| --- | --- | --- | --- |
| 1. Schema barriers (eb4638d) | 429 / 567 | 68 / 442 | 276 / 797, but with no schema barrier, and so wrong |
| 2. Whole lease (dfcf2c9, changed) | 164 / 810 | 163 / 341 | 376 / 1,146 |
| 3. Notices (dfcf2c9) | 161 / 803 | 67 / 78 | 372 / 1,155 |
| **3, with two trips saved** | **162 / 624** | **67 / 76** | **370 / 960** |

Option 1 writes to every range, so its cost grows with the data, and one unavailable range blocks every change. Option 2
slows every payment for as long as a migration runs. Option 3 costs one more round trip to the farthest node, whatever
the number of ranges. In the simulator a change on 150 nodes took 159 ms and 447 messages.

Two more were rejected by argument. Committing every change one lease ahead, as CockroachDB's global tables do, needs no
messages, but each statement of a migration would take over 10 s. Carrying the catalog's version in the replies of the
time servers would shorten the lease to 2 s, as they need no failover. But it would put a second safety argument into
package `clock`, on which everything rests.

## What a transaction has read

Listing the kinds of object that matter is how the fault came about. So `catalog.Snapshot` notes every look-up, found or
not, as a hash of the question. A plan keeps the notes of its planning, and a transaction adds those of each plan that
it uses. A change is described by comparing two snapshots. A new kind of object or privilege is covered with no further
code. Reading `pg_catalog` is the exception: see the last section.

A sequence moves outside any transaction, so `nextval` checks at the present, and again after it has reserved a block.
`setval` sends a notice too, which makes every node drop its block. A stale read uses the present catalog, and so takes
a snapshot no older than the last change.

## The price

- **A schema change waits for a node that has vanished,** until its lease has ended: 14 s, and 2 to 3 s to notice. That
  is so after a crash even if the node is back at once, because its earlier run's prepares may still be on their way.
  Limiting a prepare to a few seconds would shorten the wait, but then every prepare that sat through a failover would
  have to be sent twice, just when there is least room. Meanwhile the changer sends only probes, which hold up nobody.
- **If the catalog's range has no majority for 14 s, SQL stops on all nodes.** Before, other ranges went on, on a guess.
- A GRANT to a role fails that role's open transactions with `40001`, since a role is one entry.
- A transfer makes the same 25 allocations in `BenchmarkTransfer`, and the notes are about 3 µs of its profile. Each
  prepare carries one more timestamp.

In return, functions, domains, views and revocations no longer raise a barrier on any range. Schema barriers stay for stored tables: they keep
a reader with an old snapshot away from discarded rows, and online changes are built on them.

## What failed, and wrong guesses

- **We first meant renewals to be writes** with an expiry. A schema change must check at its commit that no new holder
  has come, and with 150 nodes some renewal would always have broken that check. Now a renewal is a read, and a row is
  written only when a node comes or goes.
- **A renewal first read the catalog too.** That read waits for as long as any schema change is undecided. So one
  migration whose other range had lost its quorum, or that was very large, stopped all SQL on all nodes after 14 s. A
  lease that has not run out now needs only its own row, since the node has had a notice of whatever its cache lacks.
- **`to_regclass` swallowed the order to plan again,** as it swallows every error, and answered NULL for a table that
  existed. The pin now remembers that it gave that order.
- **A literal such as `'invoice_numbers'` was resolved before the plan,** and survived planning again. It is now read
  again.
- **`BEGIN; SELECT fee()` counted as an untouched transaction,** which may be run again silently from its next
  statement. That would have dropped the note of `fee`, and committed half a migration.
- **Counting a query of `pg_catalog` as a read of everything broke Flyway.** It asks whether its history table exists,
  migrates on a second connection, and then writes the history on the first, which always failed with `40001`. Leaving such
  queries unchecked would have been a wrong answer. Now the transaction keeps the query and a hash of its result, and runs
  it again when the catalog has changed (`sql/introspect.go`). Inside a routine or a cursor, or joined with a table, it
  still depends on everything.
- **A commit that takes longer than the lease could never succeed.** Its second attempt now includes the catalog's
  range.
- **Two of the planted bugs were not caught at first,** both for faults of their scenarios. One read the view at the very
  instant of the acknowledgement, which the history's check rightly takes for concurrent. The other cut off all nodes
  from nobody.
