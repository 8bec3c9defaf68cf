# A woken node named a time before acknowledged commits, and trusted a poll from before its pause

Status: fixed. Both are relatives of [Y10](y10-paused-machine-gave-stale-reads.md).

**How it showed.** The first was found by listing the uses of `Latest`. After a stop of 300 ms, `kv.Now` gave a time below a commit that had
been acknowledged. `pg_current_wal_lsn()` is that time, and a restore to it would have lacked the commit. A backup, `pg_export_snapshot()` and
the scan of `FOR SHARE SKIP LOCKED` take theirs in the same way.

The second showed in the simulator, when every node stopped in turn, 3 s apart. In one seed of 24 a strong read was stale.

**Cause.** A transaction checks its clock when one of its own reads is overtaken. These hand their timestamp to other transactions, which
take it as given.

And a stop takes no local time. So a poll that left just before one could have the same local time as a read, or a ping, just after it.
The poll's replies then passed for proof that the clock was right, or for the time anew. A real clock must advance in coarse steps for that.

**Fix.** `kv.ConfirmedSnapshot` checks the clock first, and moves the snapshot up if it was behind. A poll counts only for moments strictly
before it, and one from the instant at which the node noticed gives no time (`cluster/clock/pauses.go`).

**Test.** `TestAFrozenGatewayNamesATimeAfterWhatWasCommittedMeanwhile` and `TestAFrozenGatewayDoesNotTrustThePollOfItsLastInstant` in
`sim`, each with a planted bug. They test the rule, and not each of its four callers.

**Cost.** Those four may wait for a trip to the nearest other time server. The LSN has to wait until it is past anyway.

**Wrong guess.** The stale read looked like lagging time servers that had added up to a majority. A trace showed replies with a round trip of zero.

[A second reading](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
