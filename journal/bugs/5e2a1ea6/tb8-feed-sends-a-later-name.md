# TB8. A table that is written on both sides of a rename is sent under its later name

Status: fixed. Found by an independent test of the connectors, on one node and with no fault.

**How it showed.** PostgreSQL 15 subscribes to two empty tables, `live` and `spare`, each with `id int PRIMARY KEY`. One
transaction runs here:

```sql
INSERT INTO live VALUES (1);
ALTER TABLE live RENAME TO x; ALTER TABLE spare RENAME TO live; ALTER TABLE x RENAME TO spare;
INSERT INTO spare VALUES (2);
```

Both rows arrive in `spare`, in 3 runs of 3. The first arrives in `live` if PostgreSQL publishes, or if the second INSERT is
left out. [The manual](../../../docs/change-feed.md) promises the name that the table had when the change was made.

**Cause.** It was read in the code. A `NotedTable` of `sql/catalog/feednote.go` has one stretch, and so one name, for all
of a table's changes. A rename between two writes is not among the forms that fail at COMMIT.

**Same mistake.** By the code, a commit with trails has it too, since `definedIn` in `sql/feed/steps.go` gives every step one name.

**Fix.** Such a transaction notes its steps, as for [TB7](tb7-feed-sends-later-columns.md), and each step has the name of its own moment, unless the table was not yet published.

**Cost.** Such a commit has trails.

**Test.** `TestAWriteIsSentByTheNameOfItsOwnMoment` in `server/node` was seen to fail without the fix.
