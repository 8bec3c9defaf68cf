# OL1. The name of a new folder for backups was not synced

Status: fixed. It was found by reading, and no loss of power was staged.

**How it could show.** A backup into a new folder is reported as finished, the machine loses power, and the folder is gone. POSIX allows that,
though ext4 and XFS usually commit the name along with the files.

**Cause.** Each file was synced up to the backups' own folder, and not that folder's parent. A data folder synced one parent, however many it had made.

**Fix.** Both use `datadir.MakeFolder`, which syncs the parent of each folder that it makes.

**Test.** `TestTheParentOfEachNewFolderIsSynced` checks which folders that new function syncs.
