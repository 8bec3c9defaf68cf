# Y5. On a store that ignored `If-None-Match`, one key ring replaced another

Status: fixed.

**How it showed.**
A backup and an archiver began together in a new encrypted place. Both reported success, and one's files could
never be read. Two manifests of one number could go the same way.

**Cause.**
The store was trusted to refuse a second write of one name.

**Fix.**
Each command that writes first makes sure that the store refuses to replace a file called `probe`. An old place is
tried too, since its manifests and rotations race as well. `single_writer=true` in the URL lets its owner carry on.

**Test.** `TestAStoreThatReplacesFilesIsRefused` in `server/backup`.

**Cost.**
Two or three requests for each command.

[A later attack](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
