# V13. After folders were put back, backups verified and lacked commits

Status: fixed.

**How it showed.**
A node's folder was replaced by an earlier copy, and the usual incremental backups went on. The next one finished and
verified. It restored a row that was gone, and lacked one that had been committed since. The archive mixed both histories.

**Cause.**
The cluster keeps its id, and its time runs again over the same timestamps. An incremental backup asks for what is
newer than its parent's timestamp, and the place was matched to the cluster by id alone.

**Fix.**
A node commits a receipt for each backup and segment, which is stored with it. A place takes nothing from a
cluster that lacks its last receipts. [The options](../backups.md#one-history-to-a-place).

**Test.** `receipt_test.go` in `server/backup`, and `TestAnArchiverEndsIfItsClustersFolderIsPutBack` in `server/node`.

**Cost.**
One small commit for each segment, beside reads that were there, and two for each backup. The first incremental
backup on a parent without a receipt reads every row.
