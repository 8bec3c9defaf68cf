# DK6. A damaged MANIFEST was reported as missing files of rows

Status: fixed. Found by an independent test that damaged the files of stopped nodes.

**How it showed.** After a flipped bit in the MANIFEST, the node exited and named tables that it had rightly deleted.

**Cause.** Pebble takes a bad record for the end of the file, and then misses the tables of that older state.

**Fix.** If the store does not open, `Inspect` reads the MANIFEST's records by itself, and names that file if one is bad. If none is, it names
the MANIFEST beside Pebble's complaint, since a file that was cut between two records looks whole.

**Test.** `TestAManifestThatIsDamagedBeforeAMergeIsNamed` in `disk/mvcc` fails without the fix.

**Cost.** None.
