# Trails: the rows that a commit overwrites

Status: built.

**Problem.** The feed reads MVCC versions, and a commit stores one for each key. So it lost every change that the same
commit overwrote: [V1 and V2](bugs/v1-feed-drops-overwritten-changes.md). The lost rows must be stored somewhere, with
their order, at no cost to tables that no feed reads.

## Where they are stored

These were reasoned, and only the last was built.

| Option | Cost to the commit | Who removes them | Why not |
| --- | --- | --- | --- |
| No groups for published tables, and `0A000` for the rest | a WAN round for each write of a hot row | | An outbox is ordinary SQL |
| In the note that schema changes write | the catalog's range, and one key for all writers | the next note | One commit in a round, for the whole cluster |
| Under keys of their own, as notifications are | one more participant | a sweeper on each node | Another range must be up, and a late commit escapes the sweep |
| Inside the version's value | none | the row's next write | Each read of a hot row would load a group's 3,000 images, and an overwritten secret would stay |
| **As an entry just below the version** | bytes in the same prepare | collection, unchanged | |

The entry has the version's key with another last byte, so it sorts as the next older version. Reads, collection and
snapshots needed no change, and the model test of `mvcc` now writes trails to show that. The archive never sees them.

## Their order

Sending a row's earlier images ahead of the commit's final rows is not enough: a subscriber checks its unique indexes after
each row, so rows that hand a value on must interleave. Every traced write of such a commit therefore has the number of its
step, and each step is decoded by the code that decoded a commit. A write of the last step needs no number.

An addition does not know its row. Its trail holds the sum so far, and the feed applies that to the version before. So a
transaction that adds to a published account twice still commutes.

A schema change notes what each of its statements did to the catalog, by step. The list hangs on the transaction's own
snapshot of the catalog, so that whatever undoes a statement undoes its entry.

## Which tables

A gateway must know at commit whether any feed will read a table, though it may not have heard of a publication that has
been acknowledged elsewhere. Having the transaction read the publications would fail it with `40001` when they change.
So it only waits for such a change, through an entry of the catalog's lease that no comparison of catalogs has, and then
goes by the node's newest catalog. Only transactions that overwrite, and members of groups, do even that.

A slot of `test_decoding` sends every table. A flag in the catalog would have to be cleared when a slot is lost or its
node dies, would be missing for the slots of older builds, and would keep a new cluster from being restored into. So the
slot's creation is announced through the same entry, and a node traces everything until it has read that there is no such slot.
