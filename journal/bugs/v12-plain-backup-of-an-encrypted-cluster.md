# V12. The backup of an encrypted cluster was plain

Status: fixed.

**How it showed.**
`backup` without `--encryption-key` wrote the rows of an encrypted node in the clear, and said nothing.

**Cause.**
The command never asked.

**Fix.**
`backup` and `archive` ask their node, which asks the other live ones, since plain and encrypted nodes work
together. If any is encrypted, a plain place needs `--unencrypted`. Whenever the archiver turns to another process, it
asks only that one, so that a failover does not wait for the dead. A node that is down is not counted, so that it cannot prevent a backup.

**Test.** `TestAPlainPlaceGetsTheRowsOfAnEncryptedClusterOnlyOnRequest` in `server/node`.

**Cost.**
A round of calls for each plain backup, of at most 2 s.
