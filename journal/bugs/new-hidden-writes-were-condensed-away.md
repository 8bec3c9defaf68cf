# Inserts were lost at commit if a STABLE function beside them read a great deal

Status: fixed.

**How it showed.** `SELECT note(id) + measure(id) FROM ids` committed 6 of the 40 rows that `note` had inserted, with no
error. `note` looked for each row before inserting it, and `measure` was STABLE and read 40 MB in all.

**Cause.** A STABLE function must not see what its statement has written, so those writes are taken out of their entries
while it runs. After 32 MB of reads a transaction forgets the entries that it has only read, and a hidden write's entry
looked like one. The write was then put back into an entry that the commit no longer knew.

**Fix.** An entry that has ever been written is kept, and so is one that is among the transaction's claims.

**Test.** `TestInsertsThatAreHiddenFromALargeReaderStillCommit` in `server/node`.

**Cost.** The entry of a write that was rolled back stays in memory until the transaction ends.
