# O27. `restore --table` stopped a subscriber of `FOR ALL TABLES`

Status: fixed.

**How it showed.** The rows were published under the hidden name `regionfast_restoring_...`, which the subscriber did
not have.

**Cause.** The table that was being filled was an ordinary one.

**Fix.** No feed has that table. When it gets its name, the feed sends all its rows under that name in one transaction,
as it reads them.

**Test.** `TestARestoredTableIsFedUnderItsOwnName` in `server/node`.

**Cost.** None.
