# U4. After one long lock, payments stayed shipped

Status: fixed.

**How it showed.** Payments only added to a fee account. One client held that account for 5 s, and they then took twice as long
for as long as the load lasted.

**Cause.** The queue made the gateway ship all runs of the statement. At the executor each met the others' uncommitted additions,
and was reported as contended, which kept the shipping on.

**Fix.** A member counts as contended only if it has met others on a row that it must see or lock (`kv/group/hot.go`). An insert
of a key that has a row counts too, since its gateway would run that with locks.

**Test.** `TestMereAdditionsDoNotCountAsContended` in `sim`.

**Cost.** None that we have measured. Additions to a row that others keep locking are shipped when they meet its queue, as before.
