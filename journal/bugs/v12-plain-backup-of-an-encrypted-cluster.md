# V12. The backup of an encrypted cluster was plain

Status: fixed.

**How it showed.**
`backup` without `--encryption-key` wrote the rows of an encrypted node in the clear, and said nothing.

**Cause.**
The command never asked.

**Fix.**
Plain and encrypted nodes work together. Each encrypted one commits a row that says so before it is first ready, and again
beside each restart. If any that has not been removed has one, a plain place needs `--unencrypted`. The archiver asks with
each segment. A node that has never been ready under this release has no row. To refuse for every such node would stop the
backups of plain clusters.

The first fix asked the live nodes, and so missed one that was down or slow. A flag in the membership table would have changed
three stored forms.

**Test.** `TestAPlainPlaceGetsTheRowsOfAnEncryptedClusterOnlyOnRequest` and `TestAnEncryptedNodeCountsWhileItIsDown` in `server/node`.

**Cost.**
A short scan for each plain backup or segment, and a commit for each start of an encrypted node.
