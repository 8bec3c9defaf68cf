# In two cases the feed sent only a transaction's net effect

Status: fixed.

**How it showed.** After [V1](v1-feed-drops-overwritten-changes.md), an outbox row that was inserted and deleted was still
lost if its transaction [sent the table anew](new-retyped-parent-stops-subscriber.md), or ran while the slot's
[publication was missing](o5-missing-publication-loses-changes.md).

**Cause.** The first dropped all the events of those tables for their final rows. In the second the table was in no
publication, so its commits stored no trails.

**Fix.** The tables are emptied at the first rewrite, the writes keep their places, and the untouched rows come at the end
(`sql/feed/refill.go`). A slot stores the publications that it follows (`followed.go`). While one is missing, or before its
first stream, all tables get trails. A publication that a consumer turns to later does not reach back to unpublished tables.

**What we did not choose.**

- Filling the tables at the first rewrite sends a child in the type that it is about to lose.
- Sending the writes with no insertion of their old rows updates rows that the consumer does not have.
- Remembering dropped names in the catalog would make every cluster that ever dropped a publication pay for trails.

**Test.** `neteffect_test.go` and `missingtrail_test.go` in `server/node`.

**Cost.** Such tables are read twice, first to count their rows. Making any slot waits for the other nodes as a schema
change does.

[A later attack](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
