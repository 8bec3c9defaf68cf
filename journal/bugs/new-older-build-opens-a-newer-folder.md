# An older build opened a folder that held records it could not read

Status: fixed.

**How it showed.** A node of a1363c0 was started with the new build for ten seconds, and then with the old one again. That
exited with "malformed message", after it had rewritten the store's manifest. The manual promises that a binary which cannot
read a folder leaves it untouched (D74). No row was lost, as the new build still read the folder.

**Cause.** A folder kept the format that it was made with, so that an upgrade could be undone. But three fixes write new records
into any folder: young ranges, [leftovers](new-recover-drops-rows-of-a-survivor.md), and
[collations](new-cases-under-the-c-collation.md) in the catalog. The label then said less than the folder held.

**Fix.** A node raises an older folder's format once it has found the store sound, and before it writes a record. Older builds
refuse it with one sentence. Keeping the way back would have meant going without those fixes on every upgraded node.

**Test.** `TestAnOlderFolderIsMarkedWithTheFormatThatIsWrittenInIt` in `server/node`, and `TestD74Upgrades` in `checks/clauses`
with real older builds.

**Cost.** An upgrade from format 11 or 12 cannot be undone with the same folders, even where no new record had been written.
