# NOWAIT and pg_try_advisory_lock failed for a lock that had been released

Status: fixed.

**How it showed.** A client in eu-central unlocked an advisory lock, or committed or rolled back, and got its answer. A
client in us-east then tried for the lock without waiting, and was refused, in 8 tries of 8.

**Cause.** A client is answered before the release of its locks reaches their leaseholders, so a nearer client's request
overtook it.

**Fix.** A range that refuses such a request names the holder. The asker's gateway asks the holder's, and if that
transaction has ended, tries again (`kv/txn/nowait.go`). `SKIP LOCKED` does not, since what it
leaves out proves nothing.

**Test.** `TestNoWaitGetsALockWhoseHolderHasEnded` in `sim`, with a planted bug.

**Cost.** A NOWAIT or a `pg_try_advisory_lock` that fails takes one more trip, to the holder's node, or half a second if
that is silent. Protocol: three kinds of question, and a list of holders in replies with rows.
