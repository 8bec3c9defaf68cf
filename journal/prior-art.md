# Prior art, and what is different here

Each section belongs to a chapter of [the tour](../docs/architecture.md#the-tour).

## Bulk work

Building a table under new keys and switching at the commit is what PostgreSQL does with a new file for each rewrite. Many stores load by linking
finished files into the tree, outside any transaction. Here the sorted rows go through the commit protocol, and each replica's
[arena](../docs/architecture/storage.md#from-a-batch-to-a-file) makes the files.

## The commit

A commit that is implied by its prepares is in Sinfonia (Aguilera and others, 2007), and in CockroachDB's parallel
commits. Checking reads at the prepare is optimistic concurrency control (Kung and Robinson, 1981). Here there is no
transaction record at all, nothing is replicated before the commit, and the acknowledgements take the shortest way.

## Reading history

CockroachDB's rangefeeds push each write and a resolved timestamp for each range, and its protected timestamps are our
holds. We poll, so most commits do nothing for a feed, and catching up is the same path as keeping up.

## Hot rows

Escrow is by O'Neil (1986). Here it is derived from ordinary SQL, and is strictly serializable. Validation by value is
from NOrec (Dalessandro and others, 2010). Ordering a batch before replicating it recalls Calvin (Thomson and others,
2012), but no transaction declares its keys, and only contended ones are batched.

## Leases

Leases are by Gray and Cheriton (1989), and the pre-vote round is in Ongaro's thesis (2014). Support between pairs of
nodes is close to CockroachDB's leader leases. What differs is that a lease is a span of timestamps from
[a quorum clock](../docs/architecture/time.md), so it assumes no bound on the offset between wall clocks.

## Overload

The collapse is a metastable failure (Bronson and others, 2021). Credits from the server are Breakwater's (Cho and
others, 2020). Here a call needs credits at several nodes at once, so it takes them all before it sends anything.

## Placement

The hash is Lamping and Veach's jump consistent hash (2014). Fixed sets of nodes are copysets (Cidon and others, 2013),
used here to fill network frames. Spanner, TiKV and CockroachDB keep the map of ranges in a service or in special
ranges, which must themselves recover before a failover is known. Here nothing is on that path.

## Recovery

Recovery by asking the others is from Viewstamped Replication (Liskov and Cowling, 2012). Sending in the spare bandwidth
by watching delay is LEDBAT's idea (RFC 6817). What is new is the stamp page, which spares an ordinary restart all of it.

## Replication

Raft is by Ongaro and Ousterhout (2014). Many groups on a node, with a shared log, is the Multi-Raft of CockroachDB and
TiKV, and closed timestamps are CockroachDB's. Two things differ. Groups are never ticked, as [leases](../docs/architecture/leases.md) find
failures for all of them at once. And followers acknowledge a prepare [straight to the gateway](../docs/architecture/commit.md).

## Reports

A voucher is Raft's read index (Ongaro, 2014, section 6.4), as TiKV uses it for followers. Here one serves a whole snapshot, and
covers transactions that are prepared but not yet resolved. Sweeps are morsel-driven parallelism (Leis and others, 2014), with
results kept in order.

## Schema changes

The steps, and leases on a cached schema, are F1's (Rae and others, 2013). F1 lets two versions of the schema be in use
at once. Here a transaction's catalog is exactly that of its timestamp, so schema changes are strictly serializable too.

## SQL

The parser is PostgreSQL's own, through libpg_query, and PostgreSQL is the oracle for the tests. One-shot transactions
are H-Store's term (Stonebraker and others, 2007). There they are stored procedures. Here they are recognised on the
wire, so an ordinary driver's batch is one.

## Storage

The layout of keys is that of Spanner and CockroachDB, and table groups are Spanner's interleaved tables. A log that many
groups share is like TiKV's Raft Engine. Unlike in Percolator (Peng and Dabek, 2010), no intent or lock is ever written
to the row store, so a committed row costs one write there.

## Time

The interval and the commit wait are Spanner's TrueTime (Corbett and others, 2012). TrueTime bounds the error against
real time, with GPS and atomic clocks. Here the interval bounds only a quorum of counters, so no clock has to be right.
The one assumption is that a monotonic clock runs within 200 parts in a million of the true rate. The interval is tens
of milliseconds wide, which suits a database whose commits cross regions, and would not suit one in a single building.
