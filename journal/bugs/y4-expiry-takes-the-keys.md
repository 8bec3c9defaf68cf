# Y4. Expiry by age destroyed every encrypted backup

Status: fixed.

**How it showed.**
All files from before the last backup were deleted, as a lifecycle rule does. That backup could not be read, and
the command advised leaving out the key.

**Cause.**
The key ring was written once, so it was the place's oldest file. So were `changes/id` and `changes/cluster`, and
the backup that an archive begins with.

**Fix.**
Each backup renews the three files before it writes its manifest, and the archiver does each hour. Both put a lost
ring back from memory. The archiver also takes a backup if its own has gone. A backup fails if its files or its parents
go while it runs. A place that has lost its ring says so, and takes no plain backup.

A copy of the ring in each numbered folder was the other way. But a rotation would then have to write to every backup,
those in cold storage too, or the retired key would still open them.

**Test.** `renew_test.go` in `server/backup`.

**Cost.**
In a bucket, a writer needs the right to overwrite those three files.
