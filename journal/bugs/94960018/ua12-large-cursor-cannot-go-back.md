# UA12. A large cursor cannot go back

Status: fixed. An independent test of a ledger team's work found it, on one node with no fault.

**How it showed.** A pager without SCROLL counted its rows and went back. That worked with 200 rows, and got `55000` with 20,000.

**Cause.** Such a cursor dropped the rows that it had passed beyond 256 KiB, by a rule from before cursors could spill.

**Fix.** It spills them, for as long as half of the room for files is free. Beyond that it drops them as before, so that a cursor which only goes forward never fails for
lack of disk. To run the query again, as PostgreSQL does, would be wrong once the transaction has written.

**Cost.** A large cursor writes its rows to the disk unless it says `NO SCROLL`. A portal of the protocol does not.

**Test.** `TestALargeCursorGoesBackWhileThereIsRoomAndAlwaysGoesOn` in `sql/session`.
