# Y2, Y3. A folder that could not be read, or was a link, looked empty

Status: fixed.

**How it showed.**
With the newest backup's folder unreadable, `restore` and `verify` took the one before it. Through a symbolic link
backups and segments were written, and never found again.

**Cause.**
The library's listing of a folder passes over errors, and follows no link.

**Fix.**
A folder is read with package `os`. A link that leads nowhere is an error, and not a missing file, since its disk may
only be unmounted. `backup list` no longer hides an error in the archive. An old backup that this user cannot read does
not stop new ones, if a later one can be read. A manifest cannot name a file outside its place.

**Test.** `store_test.go` in `server/backup`.

**Cost.**
None.
