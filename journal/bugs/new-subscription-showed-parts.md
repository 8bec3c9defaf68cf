# A subscription showed a part of a transaction that exceeded one commit

Status: fixed.

**How it showed.** While such a transaction was applied, a reader saw its debits without its credits. If it then broke a constraint,
or the source was lost, the tables stayed like that.

**Cause.** Each part was an ordinary commit.

**Fix.** Before its first write to a table, the worker marks that table in the catalog (`subscription/parts.go`). Every transaction sees the catalog
as of its own timestamp, so whoever could read a part sees the mark, and waits. One commit removes all the marks and moves the position.
A worker that finds marks first gives each changed key its old row, from history that a hold has kept (`revert.go`). A TRUNCATE in such a
transaction deletes its rows one by one, so that it can be undone too.

| Option | Why not |
| --- | --- |
| Hold a lock on the tables | It ends with the worker, and stale reads take none. |
| Copy the tables into a new space, and change the copy | Each such transaction would cost the size of its tables. |
| Let readers read from before the first part | They would miss later commits to other tables, which breaks strict serializability. |
| Keep the marks, and let the next worker go on | A broken constraint, SKIP, DROP or a lost source would leave a part for good. |

**Test.** `TestNobodySeesAPartOfATransactionThatExceedsOneCommit`.

**Cost.** Such a transaction stops the other users of its tables, and starts again from its first row if its worker dies. Each statement looks at one more
field of each table.

## The change feed

The feed still sent each part as a transaction, so a copy downstream showed debits without their credits.

**Fix** (`sql/feed/joined.go`). All that commits while a published table is marked is sent as one transaction, which ends where the last
mark does. The decoder goes over that stretch twice, since LSNs count back from the commit and it may not fit in memory. The slot stays before it meanwhile.
Parts that were undone come with their undoing, in the same transaction.

| Option | Why not |
| --- | --- |
| Send other tables' commits meanwhile, and the parts at the end | The slot would move past the parts, and their history could be collected. |
| Send the tables anew, as after a load | It costs the size of the tables, and a consumer of changes would get a truncation. |

**Test.** The end of the test above, which got 1,000 debits as a transaction before.

**Cost.** A feed of such a table stands still until the last part, and gets the commits of that time as one. Other feeds are not affected.
