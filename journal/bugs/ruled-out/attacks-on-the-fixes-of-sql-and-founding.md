# Attacks on the fixes of SQL and founding

These ran in scratch drivers on real nodes, with PostgreSQL 15 as the oracle. Those in bold found a fault.

## V4 and Y14: versions of expressions

- Three nodes were upgraded in place, once from 85308f66 and once from a1363c0. They had unique, deferrable, partial and GIN
  indexes, generated columns, partitions, a materialized view, forced row security, foreign keys, five ways to get the C collation,
  and databases whose LC_CTYPE is C. Clients looked rows up, tried duplicates and updated throughout. All nodes were killed
  during the rebuild, and one again later. No look-up was wrong, no duplicate went in, and every generated value was right.
- Beside that work ran LIKE, DETACH, ATTACH, PARTITION OF, RENAME, ADD COLUMN, CREATE UNIQUE INDEX and a change of type. No
  constraint stayed `NOT VALID`. A dump that is taken meanwhile has every index, but shows the doubted CHECKs as `NOT VALID`.
- A published table, with a key or with none, sends an UPDATE for each row whose value changes, and nothing for the others.
- The archiver's first backup failed twice beside the rebuilds, and then finished. The archive had no gap. Restores to the end,
  and to a moment in the middle of the rebuild, were right.
- About 110 spared forms and casts gave the same text on 120 awkward rows under a1363c0, 85308f66 and this build, wherever the
  older build gave one. eb4638d was not tried.

What [the design](../../expression-versions.md) leaves out was judged, and left:

| Left out | Why it stays |
| --- | --- |
| A generated column that calls a routine | Nothing stored tells whether the routine was replaced on purpose, so computing it again could destroy the only copy. |
| A generated column in a primary or foreign key | Others may hold that value. As in the row above, scans and indexes agree on it, as in PostgreSQL after such a change. But a second row with the same input gets another value, until the UPDATE that the log asks for. |
| A domain's CHECK | PostgreSQL does not check old rows either when a function changes. This was only reasoned. |
| A partition key that calls the C library | It can have no unique index. Pruning then judges a row as the node that routed it did, and a scan there would too. This was only reasoned. |

## W5 and W6: equal expressions

- **[`ON CONFLICT` watched the wrong index](../w5-unlike-expressions-were-merged.md) for an instant with no zone.**
- Pairs of aggregates that differ only in a scale, a sign of zero, a collation, a modifier, a slice, a field, a domain, an order or
  an interval's spelling were all kept apart.

## W1, W2, V8 and W7: stored names

- **[New built-ins took over stored uses](../new-built-ins-took-stored-calls.md) after an upgrade.**
- 35 histories were compared as made, after a dump into Regionfast, and after a dump into PostgreSQL. They had defaults, generated
  columns, CHECKs, indexes, views, domains, atomic bodies, partition keys and triggers' conditions. Then overloads were added,
  renamed or moved, schemas were renamed, and columns were added. No answer differed, unless a step had been refused with `0A000`.
- The same histories were made by 85308f66 and upgraded, and their answers stayed. One dump does not load, and says so: there
  85308f66 had bound a partition in another schema to another overload than its parent.

## V5 and V15: founding

- An emptied node founded nothing under three `init`s at once while a member came back, beside two paused members, or after the
  operator hung up. With no `--join` it refused at every start, also after a start with `--join` in between.
- A page that 85308f66 left does not say whether its node had peers. So a node with no `--join` that loses its folder before it
  first runs this build, while its peers are down, is like one that has rebooted, and founds a cluster. Refusing on every such
  page would also refuse a lone node whose folder is emptied for a restore.
- The changed tests are as strict, but for one point. The folder with another name no longer reached the stamp page, since a
  majority is now asked first. `TestAnEmptiedMemberWithoutJoinKnowsItsStampPage` now has that link.
- The three deleted tests of collations asserted the second meaning, which is gone. `sql/outdated_test.go` asserts what they
  guarded: that an older index, also on a routine, misses no row and takes no duplicate.
- The lab's folder of stamp pages was only read, and nothing was found.

## V6, V10 and V11: scopes of settings

- **[A key was used up beside other `SET`s](../v6-settings-outlast-their-scope.md), and a plain `SET` in a routine was undone.**
- After `as_of` had ended, prepared statements, routines, views, cursors, COPY, EXPLAIN ANALYZE and the table of keys gave `25001`.
  `COMMIT AND CHAIN` and a procedure's `COMMIT` read the present. The zone and the search path followed commits, rollbacks and
  `RESET ALL` in routines.

## W8, W21 and W23 to W26

- `DROP DATABASE ... FORCE` ends no session if it is refused for a role, in a block or in a routine. It sees a replication
  connection, ends a session that holds the catalog's lock, and works while a node is down. Unlike PostgreSQL it leaves the
  database's idle slots, which hold history until they are dropped or `change_retention` has passed.
- Locking clauses beside their statement's own updates, deletes and declined upserts gave PostgreSQL's rows, or rows that depend on
  the order of the scan. So did deferrable arbiters, recursive records and empty COPY data.
