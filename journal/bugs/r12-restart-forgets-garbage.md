# R12. A node that restarted soon after a DELETE never got that space back

Status: fixed.

**How it showed.** The other nodes shrank from 48 MiB to 1, and the restarted follower kept all 48.

**Cause.** The collector's notes are in memory, and a replica sent one only after a checkpoint, which an idle one never has.

**Fix.** A replica also sends one when it is opened.

**Test.** `TestARestartedFollowerCollectsWhatWasDeletedBefore` in `sim`.

**Cost.** After a restart, idle ranges that have ever had many overwrites are collected once more, at half a core at most.
