# TK12. A procedure that fails loses the notices of what it has committed

Status: fixed. Found by an independent test of clients, SQL and loads, in a history under faults. It needs no fault, and 5e2a1ea6 has it too.

**Promise.** Once a procedure has committed, the answers so far come before any error.

**How it shows.** A procedure pays, commits, and raises the notice `paid`, twice. Its third payment loses a conflict. The caller gets only `40001`, in 2 runs of 2,
and so is not told what was paid. PostgreSQL 15 sends both notices first. Under load, `57014`, `57P03` and a used key sometimes did the same.

**Cause.** It was read in the code. `takeBackStep` cuts the answers back to the start of the CALL, since `host.EndTransaction` does not move `unsentFrom`.

**Fix.** No error takes back what was answered before a procedure's COMMIT, nor a notice that follows it before any table is
used. The notices of the transaction that has lost are still dropped.

**Test.** `TestAProceduresNoticesOfItsCommitsOutlastAConflict` fails without the fix.
