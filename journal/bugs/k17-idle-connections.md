# K17. Idle connections killed a node

Status: fixed.

**How it showed.** About 7,700 connections of a role with no grants, each idle after one query of 60 kB, killed a node
that could use 1.5 GiB.

**Cause.** A node took 20,000 sessions whatever it had, and each may keep over 100 KiB that nothing counts.

**Fix.** Sessions may have half of what the system allows beside the store, at 256 KiB each. One more is refused with
`53300`.

**Test.** `TestLimitsFitWhatTheSystemAllows` in `server/node`, and `TestASessionBeyondTheNodesLimitIsRefused` in
`sql/pgwire`.

**Cost.** A node with less than about 11 GiB takes fewer than 20,000 sessions.
