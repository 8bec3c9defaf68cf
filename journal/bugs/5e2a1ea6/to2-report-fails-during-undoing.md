# TO2. A report fails with 40001 while a subscription's parts are undone

Status: open. Found by an independent test of the connectors' fixes. The fix of Z4 misses it. On 5e2a1ea6 the dump fails too, for the change of schema.

**Promise.** The manual says that the tables of an interrupted transaction open at once, and that statements on them are only slower.

**How it shows.** Interrupt a transaction as in [TO1](to1-copy-replaces-a-row-during-undoing.md), and have a client write some other table.
A `READ ONLY` transaction that reads that table, and then the 300 accounts, gets `40001`. So does `pg_dump`, and so does a transaction that has only exported its snapshot.
All four tries failed, in two runs. After the undoing the dump succeeds.

**Cause (read).** `shield.clear` reverts the keys, and then must move the snapshot past that commit. It cannot if an earlier read is out of date, or if the snapshot is fixed.
A reader could take those keys from before the first part instead.

**Test.** `TestAReportReadsATableWhosePartsAreBeingUndone` in `sql` is expected to fail.
