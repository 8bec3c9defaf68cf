# TP3. FOR KEY SHARE waits for a change of a key, and then returns the old key

Status: fixed. An independent test of the fixes of locks, sequences and queries found it. 5e2a1ea6 has it too, without the wait.

**Promise.** `FOR KEY SHARE` keeps out a change of a unique key, so the row that it returns still has that key.

**Steps.** In a table that has seen `FOR KEY SHARE` before, a transaction changes the unique `u` from 1 to 9. Another begins with `SELECT ... WHERE u = 1 FOR KEY SHARE`, and waits.
After the commit it gets the row with `u = 1`, and `40001` if it writes. PostgreSQL returns no row, and so does `FOR SHARE` here.
A wait for `FOR UPDATE` and an UPDATE gives the old values too. The history is still serializable.

**Cause** (read). `latestRemoval` in `kv/txn/share.go` starts the statement again only if the row is gone.

**Fix.** The statement starts again if the row has been written since its snapshot, as under `FOR SHARE`. A key's lock keeps no payment out, so a statement that
shares many hot rows one by one could use up its 50 runs. After the third, it therefore starts again only for a row that is gone or for which it has waited.

**Cost.** An interactive `FOR KEY SHARE` of a row that is written just then reads it twice. No transfer without that clause is affected.

**Test.** `TestAKeySharerThatHasWaitedSeesTheNewRow` in `server/node`. `TestOneStatementSharesTheKeysOfManyBusyRows` guards the bound.
