# A leaseholder that has restarted shows a lagging replica as current

Status: fixed.

**How it showed.** A follower missed a write, and came back with its replication cut off, just as the leaseholder
restarted and won its range again. For up to 2 s the nodes showed that follower as current. `status` and `node drain` count
on that reading. No commit does, since only a replica that has the log can acknowledge.

**Cause.** A leader with no directory entry for a range thinks well of each follower until `behindAfter` has passed.

**Fix.** Such a leader takes a follower for behind until that has shown its log. So does one whose entry is by a process
whose gossip it never heard. A survivor of a failover has both the entry and the gossip, so there is no second wave.

**Test.** `TestANodeThatIsBehindShowsSoAcrossItsLeadersRestart` in `sim`.

**Cost.** Those ranges show their slower followers as behind until the next entry. That entry was due anyway, to call the
range fully replicated.

[A second reading](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
