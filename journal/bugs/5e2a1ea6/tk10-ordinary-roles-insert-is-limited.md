# TK10. An ordinary role's INSERT into its own new table is limited to one commit

Status: fixed. Found by an independent test of clients, SQL and loads, on one node and with no fault. 5e2a1ea6 has it too.

**Promise.** `INSERT ... SELECT` takes the routes of COPY, which may have any size if its table was created or truncated in the transaction.

**How it shows.** A role that is no superuser sends BEGIN, CREATE TABLE, and an `INSERT ... SELECT` of 240 MB. With `--memory 384MiB` that fails with `53200`, in 2 runs of 2.
It also fails after TRUNCATE. That role's COPY commits, and so does a superuser's INSERT.

**Cause.** It was read in the code. `diversion.mayLoad` asks for `mayCloseTables` even if the table is empty, or is the transaction's own.

**Fix.** It may become a load if its transaction needs the turn anyway, as one does that has created or truncated a table.

**Test.** `TestAnOrdinaryRolesInsertIntoItsNewTableIsALoad` fails without the fix.
