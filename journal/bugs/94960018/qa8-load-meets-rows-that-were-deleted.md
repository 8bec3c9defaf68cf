# QA8: a large INSERT met rows that had been deleted

**Who found it.** An independent test of the answers that clients get.

**How it showed.** A DELETE was acknowledged. The same session then sent `INSERT ... SELECT` of 3,000 rows, and got `23505` for a key that the table did not have, in 19 of 20 tries.

**Cause.** Such a statement commits its rows as a block, whose keys the leaseholder compares with storage. A key that storage had was reported as taken, although its deletion was prepared, decided, or
stored after the comparison. The gateway turns any taken key into `23505`. A COPY that is too large to run again row by row, and a load's chunks, rest on the same verdict.

**Fix.** `Table.Occupied` calls a key taken only if it has a row after every decided record, and no undecided record deletes it. Otherwise the key is in use, and the statement runs again.

**Cost.** A refusal looks up to 1,024 keys up again. A block that is admitted pays nothing.

**Tests.** `TestAKeyIsNotCalledTakenOnceItsDeletionMayHaveBeenAcknowledged` has each stage. `TestALoadDoesNotMeetRowsThatWereDeleted` sends the INSERT and both kinds of COPY to a real node.
