# TC2. An archiver that starts while its node is cut off never tries `--fallback`

Status: fixed. Found by an independent test of the operator's tools.

**How it shows.**

1. In five regions, run `regionfast archive` with one node as `--host` and the four others as `--fallback`. Stop it after its backup.
2. Cut the first node off from the others, but not from the archiver's machine. The others go on committing.
3. Start the same command again.

It logs nothing and copies nothing. After two minutes it exits with "this node reaches too few of those that order
transactions". A restart makes the same choice, so the archive stands still for as long as the cut lasts, and a cut of over
`change_retention` would leave a gap. That happened in two runs of two. When the node was killed instead, the archiver went on.

**Cause (read).** `archiveCommand` in `cmd/regionfast/recovery.go` keeps the first address that takes a connection, and
`Archiver.begin` sends all its requests there. Only the loops that follow it turn to other nodes.

**Fix.** Those requests go round the nodes [like all others](mn8-the-archiver-stood-still.md).

**Test.** `TestAnArchiverStartsAtAFallbackIfItsNodeIsCutOff` in `server/backup` fails without the fix.

**Cost.** None.
