# R11. A flipped bit in the MANIFEST made a lone node delete its rows

Status: fixed.

**How it showed.** With a bit of `rows/MANIFEST-*` flipped, that file cut short or its marker gone, a node started without a
word, deleted the files of rows that it no longer knew, and hung.

**Cause.** Pebble takes a damaged record for a torn tail, opens as an older store, and removes the newer files. The check
that [sync stamps](../sync-stamps.md) called for had never been built.

**Fix.** After each flush, and before the log is cut for it, the log notes the store's sequence number. A start first opens
the store read-only. If it is behind that note, the node exits and names the file, provided that opening would delete
files, or that the cluster has fewer than three nodes. Otherwise the rows are whole and merely old, as in a copy of a running
node's folder, and are rebuilt from the others as before. A log without the note is compared with the ranges' saved states.

**Test.** `TestDamagedRowsAreRefusedAndNothingIsDeleted` in `server/node`.

**Cost.** A start reads the MANIFEST twice. The log has one more note, which an older binary ignores. A node of a large
cluster with such damage now exits, as the guide said, where it used to rebuild itself in silence.
