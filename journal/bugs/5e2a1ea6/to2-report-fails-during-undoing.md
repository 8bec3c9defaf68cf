# TO2. A report fails with 40001 while a subscription's parts are undone

Status: fixed. Found by an independent test of the connectors' fixes. The fix of Z4 misses it. On 5e2a1ea6 the dump fails too, for the change of schema.

**Promise.** The manual says that the tables of an interrupted transaction open at once, and that statements on them are only slower.

**How it shows.** Interrupt a transaction as in [TO1](to1-copy-replaces-a-row-during-undoing.md), and have a client write some other table.
A `READ ONLY` transaction that reads that table, and then the 300 accounts, gets `40001`. So does `pg_dump`, and so does a transaction that has only exported its snapshot.
All four tries failed, in two runs. After the undoing the dump succeeds.

**Cause (read).** `shield.clear` reverts the keys, and then must move the snapshot past that commit. It cannot if an earlier read is out of date, or if the snapshot is fixed.
A slot's snapshot, or any other that is imported, was not shielded at all, and waited for the release.

**Fix** (`subscription/overlay.go`). A reader takes each key whose version is a part from before the first part, and merges those with the other rows of its snapshot.
A transaction that is READ ONLY, stale or of the past always does so, and reverts nothing. Any other does if its snapshot cannot move, and it has neither
written nor locked that index. A run that has begun to speculate does not, as its reads are not all of one snapshot.

**Test.** `TestAReportReadsATableWhosePartsAreBeingUndone` in `sql` compares three such reports with a twin that has no parts, beside writers.

**Cost.** Each page of such a reader takes up to three reads, and the ranges neither filter nor count its rows. The release still counts as an ALTER,
so an imported snapshot that first reads the table after that gets `72000`.
