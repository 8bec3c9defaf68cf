# TA1. An outage counts towards `key_retention`, so a retry after it pays twice

Status: fixed. An independent test of the core found it.

**How it showed.** The manual says that a key's age leaves outages out. Under a retention of an hour, a payment was made
a minute before an outage of 65 minutes. Six minutes after the outage its key was deleted, and a retry paid again.

**To repeat it.**

1. Start five nodes, and set `regionfast.key_retention` to `1h`. Note the leaseholder of the first row of `regionfast.ranges`.
2. Commit a transfer under an idempotency key, and wait for 65 s.
3. Kill the other four nodes. Start them again after 65 minutes.
4. If another node now has the first range's lease, restart that one, until the survivor has it. That was needed once in each run.
5. Wait for the next pass, which comes within six minutes, and send the transfer again.

It paid twice in 3 of 3 runs, and in one where all five nodes were paused instead.
The runs did not wait for the 65 minutes. A preloaded library moved all clocks of all five
unchanged processes on together, during the outage. The retry got `23505` in one run with an outage of 30 minutes, and in one where
the survivor was restarted too.

**Cause** (read; the controls agree). `retention.Stopwatch.Lap` adds all the time since its last successful lap, unless another node has
written the ages since. Laps that fail, or that `expireKeys` skips for want of the lease, do not reset it. So an outage is left out only if
the measuring node restarts or changes.

**Test.** `TestAnOutageAgesNothing` in `kv/retention` fails without the fix.

**Fix.** A lap that comes over 90 s after the last one adds nothing. Laps are a minute apart, and each is a commit.

From reading, that saw only an outage of the first range, although a retry needs the ranges of its key and its accounts too. So no lap is
taken while `regionfast status` would call any range unavailable. `TestAnOutageOfOtherRangesAgesNothing` tests that rule, and fails without it.

We tried the node's part on ten real nodes, in builds whose laps were 3 s apart and whose retention could be 30 s. After a payment, three nodes were killed for 60 s.
Its account's range then had no majority, while the first range and that of the keys had one. Without the rule the key expired in the outage, and the retry paid again.
With it the retry got `23505`, and the key expired 31 s later. That was one run of each. Five more found no three such nodes and two had a mistake in the script, so they staged no outage.

**Cost.** Keys last longer by each lap that is missed. None expires while any range stays unavailable.
