# DK7, RV3. A failing disk made a node panic, or try again for ever

Status: fixed. Found by an independent test of storage, and an independent review.

**How it showed.** Reads of one table failed with `EIO`. A merge tried it every second, and the node stayed ready. If a shard read it,
the node panicked (DK7). So did a leaseholder that read a damaged record of its log for a follower, and it named no file (RV3).

**Cause.** Each caller chose what an error meant. Merges took all but a wrong checksum for a full disk, and the replicas asserted that there was none.

**Fix.** `disk/fault` lies beneath the log and the rows, and sorts each error once. A read or write that fails three times, or a failed
sync, ends the node with the file's name. The log reports a bad record in the same way before any caller sees it, which covers
all its readers, `Relocate` and the syncer.

**The same mistake.** A lack of file descriptors would have made a shard panic, and is now waited out. A table that is deleted or cut
short under a running node now counts as damaged. A log that is damaged at a start is named by its file, with the usual advice.

**Tests.** `TestEachCallToTheDiskFailsInTurn` in `disk/fault` fails each of about 700 calls in turn, in seven ways. It fails without the fix, and so do
`TestAFileThatCannotBeReadEndsTheNode`, `TestAnEntryThatIsDamagedLaterIsReportedWithItsFile` and `TestAMergeReportsATableThatHasGone`.

**Cost.** A disk whose writes fail with `EIO` for over 40 ms now ends its node, which used to wait for it.
