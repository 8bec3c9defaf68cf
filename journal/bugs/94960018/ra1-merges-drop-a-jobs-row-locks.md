# RA1. Merges dropped a job's row locks

Status: fixed. An independent test of replication and storage found it, with no fault and the default settings.

**How it showed.** A job locked 400,000 rows, which split their table into fourteen ranges. Those were cold, and merged again. Others could then lock and change the rows, and the job's COMMIT got `40001`.

**Cause.** A merge or a lease transfer took only 8 MiB of locks along, and left out the transactions that did not fit. The gateway's splits had kept a job below that, until merges began to undo them.

**Fix** (`kv/replica/reshape/locks.go`). Two ranges merge only if each has at most 8,192 locks, of 2 MiB. So the job's splits last as long as its locks.
A transfer sends all the locks in one message, which the order to stand for election follows on the same connection. A node begins such transfers at 8 MiB a second, since the network drops what is beyond 32 MiB in a queue,
and a transfer's time limit grows with its locks. A range with over 240 MiB of locked keys keeps its lease until it has fewer.

An acknowledgement of the locks would be surer than a pace, but it needs a new message, and so would not help until an upgrade is finalized.

**Cost.** A node that drains under such a job takes a second longer for each 8 MiB of locked keys. The locks are still lost if their message is, as when the connection breaks just then. The job then gets `40001`.

**Test.** `TestLocksOfAnyNumberOutliveChangesOfTheirRanges` in `sim`, which catches a planted bug in each half of the fix.
