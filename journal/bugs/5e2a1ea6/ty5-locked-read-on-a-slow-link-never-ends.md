# TY5. A statement that locks a large row over a very slow link does not end

Status: fixed. Found by an independent test of the drivers and connectors. It comes of [the fix for a lone reader](lone-reader-on-a-slow-link.md): 5e2a1ea6 gives `57P03` after 10 s.

**Promise.** No statement hangs. A read gets the time that its rows need, or else `53000`.

**How it shows.**

1. Start five regions with the rig, with one node each. Give a table its home in eu-west, and one row of 3 MB of random bytes.
2. Cap the links at 1.6 Mbit/s, so that the row needs 15 s.
3. In us-east, run `SELECT md5(b) FROM big WHERE id = 1 FOR UPDATE`.

There was no answer after 80 or 100 s, in three runs of three, and in one with an UPDATE in a transaction block. In one run that link carried 16 MB meanwhile.
In another, a second reader followed, and small payments over the same link then got `40003` three times.

Without FOR UPDATE the row came after 15 s and after 34 s. A locked row of 1 MB came after 15 s. At 10 Mbit/s, locked rows of 10 and 20 MB came at the link's speed.

**Cause (a guess from reading).** Once a request is sent again, `Router.mayRepeat` in `kv/route` keeps its id only if it is a read. So the answer to a lock's earlier copy is thrown away,
while each new copy's notice gives the call more time. We did not find what causes the first repeat. The log says that replication traffic is lost on that link.

A trace in the simulator showed the rest. The row fills the link, its node gives up the lease, and the next leaseholder announces the row anew. Each notice gave the call more time.
Our first fix ignored the notice only for a copy that was sent after silence, and so missed those moves.

**Fix.** Only the notice to the first copy of a lock's request gives it more time. So on a link that is slower than [a large commit](kb37-large-commit-on-a-slow-link.md) allows,
the statement ends with `57P03`, as in 5e2a1ea6. That took 16 s. The row still does not come, and the code does not name the link as the cause.

**Test.** `TestALockOfARowThatNoLinkCanBringInTimeEnds` in `sim`, which was seen to fail without the fix.
