# T24, R10. Idempotency keys expired when the cluster's time jumped

Status: fixed.

**How it showed.** With `key_retention = '1h'`, a retry a minute after its commit was applied again, after `recover`.

**Cause.** A key's age was a difference of timestamps. A cold start adds 30 to 40 s to the cluster's time, and a forced
one an hour. It may also run a thousandth fast.

**Fix.** One node measures time on its monotonic clock, and once a minute stores how long ago some timestamps were at
least (`kv/retention/age.go`). A key goes only if it is older than one that is known to be old enough. To expire
nothing for a whole retention after each cold start would be simpler, but a node that restarts daily would never expire
a key.

**Test.** `TestAJumpOfTheClustersTimeAgesNoKey` in `sql`; `TestTwoStopwatchesDoNotCountTimeTwice` in `kv/retention`.

**Cost.** One row of a few kilobytes is written each minute. Keys last up to a sixteenth longer, and a minute or two
longer for each restart of the measuring node. Keys from before this change count their age from the upgrade.
