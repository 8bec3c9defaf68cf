# O22, K10. Moving a unique value from one row to another stopped a PostgreSQL subscriber for good

Status: fixed.

**How it showed.** One update freed a value, or cleared the flag of a partial unique index, and a second took it for a
row with a lower key. The subscriber failed on its unique index at every retry.

**Cause.** The feed sent a commit's updates in order of key.

**Fix.** The feed also reads the changes of the unique indexes. An entry that now points to another row says which
update must come first, whatever the index's expression or predicate. Of rows that swap values, one is sent as a
deletion and an insertion.

The entries say nothing if the commit also rewrites the table. Updates of unique values are then all sent in that way.

**Test.** `TestTheFeedFreesAUniqueValueBeforeItIsTaken` in `server/node`.

**Cost.** A feed reads one more change for each unique index that a write touches. Not measured.
