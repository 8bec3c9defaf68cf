# A leaseholder that has restarted shows a lagging replica as current

Status: open.

**How it showed.** A follower missed a write, and came back with its replication cut off, just as the leaseholder
restarted and won its range again. For up to 2 s the nodes showed that follower as current. `status` and `node drain` count
on that reading. No commit does, since only a replica that has the log can acknowledge.

**Cause.** A leader with no directory entry for a range thinks well of each follower until `behindAfter` has passed.

**Fix.** None yet. Such a leader could take every follower for behind until it answers, which changes what every node
shows after each restart.

**Test.** `TestANodeThatIsBehindShowsSoAcrossItsLeadersRestart` in `sim`, which is expected to fail.
