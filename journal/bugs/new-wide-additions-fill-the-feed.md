# Many additions to a wide row filled the memory of the feed's node

Status: fixed. It came with the fix of [V2](v1-feed-drops-overwritten-changes.md), and was in no release.

**How it showed.** One transaction added to a published row of 1 MiB 1,500 times. The node that sent it had been given
384 MiB, and took 4.7 GB. A consumer that failed over would have done the same to the next node.

**Cause.** An addition takes a few bytes of a trail, so the limit on a transaction's size says nothing of its rows. The feed
made and decoded the rows of all steps before it sent the first.

**Fix.** `kv.InSteps` leaves the additions to a row of over 512 bytes unapplied. Their events drop their values once they are
in order, and are decoded again as they are sent. That node now takes 280 MB.

**Test.** `TestManyAdditionsToAWideRowAreNotAllInMemoryAtOnce` in `sql/feed`. Its events took 398 MiB with nothing deferred.

**Cost.** Such a row is decoded twice. Narrow ones, such as a ledger's accounts, are not.

[A second reading](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
