# HB6. `upgrade finalize` returned before the far witness held

Status: fixed before any release had it. An independent test of the fixes found it.

**How it showed.** A region stopped with its clocks just after the command had returned, and read a stale row when it woke.

**Cause.** The other nodes read the cluster's version only once a second.

**Fix** (`finalize` in `server/node/upgrade.go`). The command has each live node read it, and waits for up to five seconds. A node that does not answer is named in the log.

**Cost.** One more call to each node.

**Test.** `TestReleases` in `cmd/regionfast` looks at another node's folder when the command has returned.
