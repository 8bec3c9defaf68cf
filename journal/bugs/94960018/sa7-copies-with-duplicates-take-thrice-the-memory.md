# SA7: COPYs that met a duplicate took several times the node's memory

**Who found it.** An independent test of roles and rights.

**How it showed.** Seven COPYs of 300,000 rows each ended with a row that the table had. A node with `--memory 800MiB` grew to about 3,000 MiB, against 450 MiB without the duplicates.

**Cause.** A COPY in blocks learns at its commit only that some keys are taken. To name the first, it ran again as inserts, with a lock and a record for each key. Any other error in the data, such as a bad last line, did the same.

**Fix.** The second run makes the blocks again. `Sink.FirstDuplicate` looks their keys up in batches, in transactions of its own, and keeps only the earliest line. If the commit was refused for locks, the run first waits for the keys that the leaseholders named. Inserts remain for scattered rows, and for a COPY that loses twice to other transactions.

**A wrong guess.** The run first kept the locks for which it had waited. A block is refused for its own transaction's locks too, so it now gives them back.

**Cost.** A COPY that has waited for a lock looks its keys up, and may then be refused once more before it goes row by row.

**Tests.** `TestACopyInBlocksNamesItsFirstFaultAsInsertsDoButClaimsNoKey` compares the errors of the two routes on seeded data. `TestACopyInBlocksWaitsForTheHolderOfOneOfItsKeys` covers the wait.
