# Seldom-written tables are read with no trip

**Problem, and how we knew.** A trace of the ORM ledger showed six trips before each commit. The first two read the fee: one for
its index, and one for its row. From eu-central that is 180 ms, for three rows that never change. The fee's range was then a
participant of every commit too, and had to be asked again whenever a lock showed a newer account.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Read the replica at its closed timestamp, and check at the commit | The client would see a fee that is a second old, and act on it. |
| Cache rows at the gateway, and recall them for each write | A writer would wait for every node, and for a timeout whenever one is down. Scans and absent keys need a cache of their own. |
| Close such ranges ahead of the present, all the time | Users would have to say which tables, and every write would wait. |
| Give the writer's record a timestamp beyond the promise | Its records in other ranges would hold their rows, perhaps a hot account, for that second. |
| **A short lease on request, which a writer stops and outwaits** | Nothing is replicated or recalled, and the writer holds no record meanwhile. |

## The choice

A *read lease* is a [voucher](reports.md) for a timestamp 900 ms ahead. So followers needed one new word, to serve a `Recheck`.
The leaseholder counts it as served, so transfers, splits, merges, elections and changes of voters already wait for it or pass it on.
A writer gets the refusal that a schema change gives, and waits in the same way.

- **Who asks.** Only commits that have read a far range and written elsewhere count. Plain reads use a lease if there is one.
  If they could start one, a dashboard would make the next payment to a quiet account wait a second.
- **Who is refused.** A range must have been unwritten for 3 s. Each writer that has had to wait adds to that, from 2 s doubling
  up to a minute.
- **The commit** checks the reads at the near replica, leaves the range out, and must land below the lease's end. If it is late
  it tries again with the range in it. That works for one-shot transactions and for foreign keys too.
- **A stopped clock.** A gateway uses a lease only up to 300 ms before its end.

## The gain

The ledger's look-up of the fee took a median of 0.6 ms over all regions, where it had taken two trips. [The next entry](fewer-trips.md) has the whole ledger.

## Tests, and wrong guesses

`TestReadLeasesAmongOtherTransactions` runs the simulator's random faults with a table of rates. Seven bugs are planted. Five were
caught by its first dozen seeds. A commit that outlasts its lease has a story of its own. So has a lease that outlasts the
leaseholder's, which the random seeds missed, since it takes a gateway that is cut off along with the leaseholder and still has time.
`regionfast verify` always runs such a table now.

We first meant the lease to be a plain read of the future. But a record that has scanned goes above all that its range has served.
So a transaction in the leaseholder's own region, which has no lease, would have waited 900 ms at each commit. That is why
`lease.Holder` has both `MaxServed` and `MaxUsed`.

**What is left.** A group at the executor still makes such a range a participant. A lease transfer of a leased range takes up
to 900 ms longer, and its reads wait for that.
