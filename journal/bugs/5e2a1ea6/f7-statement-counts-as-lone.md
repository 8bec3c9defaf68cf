# F6, F7. A statement counted as all of its transaction, and was not

Status: fixed. Found by an independent test of clients' histories.

**How it showed.** A schema change undid the `SET search_path` before it in a pipeline, and landed on another schema's table (F6). A large INSERT
behind EXECUTE overlooked what its argument had written, so a primary key was taken twice, and a deferred trigger saw 2,048 of 5,000 rows (F7).

**Cause.** A lone statement may roll back and begin other transactions, or commit blocks that its transaction never sees. Three places decided that by counting the statements of one batch.

**Fix.** `runner.isLone` decides as the statement begins, and again after the arguments of an EXECUTE. The commit must come next, and the transaction must have read, written, locked,
set, bound and listened to nothing.

**Tests.** `TestASchemaChangeKeepsWhatItsPipelineHasDone`, `TestALargeInsertHeedsWhatItsArgumentsHaveWritten` and `TestAStatementIsLoneOnlyIfItsTransactionDoesNothingElse` failed without the fix.

**Cost.** Such a statement runs as it would after a BEGIN.

**The same mistake elsewhere.** Online changes, changes that share a commit, and REFRESH ask the same function. It covers `SET ROLE`, LISTEN, a function in a parameter's domain,
and a Bind that follows the statement.
