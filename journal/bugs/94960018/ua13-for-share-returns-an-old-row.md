# UA13. `FOR SHARE` returned a frozen account as open

Status: fixed. An independent test of a ledger team's work found it, on one node with no fault.

**How it showed.** A transaction read an account, waited at `FOR SHARE` for its freeze to commit, and was given the row from before the freeze. Its COMMIT succeeded.

**Cause.** If the statement could not start again at a later snapshot, `Share` kept the old one on purpose. It did so under an exported snapshot too. A test, `TestForShareKeepsItsSnapshotIfItCannotMoveUp`, demanded that.

**Fix.** The statement fails with `40001`, as it does in PostgreSQL under SERIALIZABLE. Later reads follow [the rule for all locks](../../reads-under-a-lock.md).

**Cost.** A transaction that reads a busy row and only then shares it now fails, even if it would have written nothing. `FOR KEY SHARE` did so for a change of any column, until [IB1](ib1-key-share-fails-beside-payments.md).

**Test.** `TestASharerIsNeverGivenAnOutdatedRow` and `TestASharerThatCannotMoveUpReadsOnlyWhatIsUnchanged` in `server/node`. Both fail without the fix. The first also holds a sharer to the columns that it has read.
