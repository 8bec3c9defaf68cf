# Y10. A machine that was paused for 100 ms gave stale reads

Status: fixed. This page has the first fix, for a stop of up to 300 ms. [KB1](5e2a1ea6/kb1-woken-machine-answered-by-an-old-time.md) has the one that replaced it.

**How it showed.** One node of three was stopped for 100 ms, and its monotonic clock did not count that, as under QEMU.
Another node acknowledged a write meanwhile. A read that was then sent to the first missed it.

**Cause.** The node advanced its last reading of the cluster's time by its own clock, so its `Latest` was 100 ms too low.
It noticed at the next poll, and logged that at INFO. The same cause let a new leaseholder write below what the old one had
served, let a node use a lease or a cached catalog that had ended, and stretched a bound on staleness.

**Fix.** A leaseholder marks a reply that a later write may have changed, and the gateway then checks its clock against a
poll. Votes and pings carry what is past. Leases and bounds leave room for 300 ms. A node that notices stops serving until
it has the time anew, logs an error and raises a metric. [The journal](../stopped-clocks-by-margins.md) has the argument.

**Test.** The scenarios of `sim/migrations_test.go`, each with a planted bug that it catches, and the episode `migrations`
in the random runs. [What is left](../stopped-clocks-by-margins.md#what-is-left-of-a-short-stop) has these tests in
`sim/stoppedclocks_test.go`, which were expected to fail until then:

- `TestALeaseholderReadsWhatWasCommittedDuringALongStop`
- `TestAWriteOnAWokenNodesOwnLeaseComesAfterWhatWasCommittedMeanwhile`
- `TestTheTimeKeeperOfTwoNodesWakesAboveWhatIsPast`

The other tests there are for [three more stale reads](../stopped-clocks-by-margins.md#witnesses-that-vouch), which are mended: after two
stops at once, with congested polls, and in a node's first half second.

**Cost.** No trip or wait is added to a transfer. A read of a row that is being written may wait for a poll.
A stale read is 300 ms fresher, so it needs that much larger a bound to use a follower.

**Wrong guesses.** See [the journal](../stopped-clocks-by-margins.md#what-failed-and-wrong-guesses).
