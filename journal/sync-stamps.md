# Telling a restart from an older copy of the data folder

Status: in use. This entry dates from b9c1ebf.

**Problem.** A replica that may have lost state must not vote until its peers have brought it up to date. If every restart
counted as that, killing three of five processes would stop a range until all five were back. The folder cannot speak for
itself, because an older copy is just as consistent.

| Evidence kept outside the folder | Why not |
| --- | --- |
| A flag for a clean exit | SIGKILL is the case that matters |
| A position in the log | a copy that ran separately can reach the same position |
| A stamp (run id, count of syncs) that must match exactly | a kill between the fsync and the note looks like a copy, and under load that is common |
| **The same run, and at least the noted count** | chosen |

These were settled by argument, and checked by `TestNeverVouchesForAFolderThatLostAPromise`: 2,000 histories of kills, reboots
and restored copies, in which a folder that lost a promise is never vouched for and a mere restart always is. The page is mapped
into memory, so noting a sync is two stores and no system call.

**What the simple rule missed.**

- *A kill just after a run's first fsync* leaves a run id that the stamp page has never noted. So a run announces its id first.
- *A recovered sync may never have been noted,* yet the new run relies on it. So vouching notes it.
- *A run with the stamp page off, or in another folder,* leaves the old stamp page to vouch for a copy from before that run. So the log
  keeps the stamp page's path, and a run that will not use that file removes it.
- *A stamp page folder that is really on a disk* survives a reboot, perhaps behind. So the file holds the machine's boot id.
- *Two copies running at once* are kept apart by a lock on the file.
- *Files of deleted nodes* are removed by the next node to start, once their data folder is gone. A mistake costs only recovery.

**Limits.** A stamp page knows one machine. That the node has run elsewhere since is
[for its peers to say](bugs/r1-old-folder-votes.md). A snapshot of a whole virtual machine, memory included, fools it.

It also covers only the log. Rows that are older than the log beside them need a check of their own: the log notes how far the store was
flushed, and a store that has got less far is [refused or rebuilt](bugs/r11-damaged-manifest.md).
