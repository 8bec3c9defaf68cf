# BL2, BL3, LD8. The feed went by what a load's transaction had left

**Found by** independent tests of loads and of earlier leads.

**How it showed.** A large COPY was not sent if its transaction then emptied, dropped, detached or unpublished the table (BL2). After TRUNCATE and a large COPY, a publication without
truncations deleted the old rows (BL3). Two rewrites in one transaction inserted every row again (LD8).

**Cause.** Loads had a path of their own, after the rest of a transaction was decoded. It saw only the first catalog, the last one, and the rows at the end.

**Fix.** That path is gone. Just before the commit, a load's space has the rows as the load left them, and a slot keeps it even if the table is dropped. So a load is one event
in its statement's place, which is expanded as it is sent (`feed/loaded.go`). A transaction that does more than one load of a published table notes its steps,
and `catalog.Loaded` now speaks of one statement. Keeping such COPYs out of loads would have been simpler, but they would then have failed for their size.

**Tests.** `TestTheFeedHasALoadWhateverItsTransactionGoesOnToDo` was seen to fail without the fix. `TestTheFeedHasTheRowsOfALoadAtItsCommit` had expected a deletion after a load
to be folded into it, against the promise that a feed has every change. It now expects both. A model with two strict consumers agreed in 875 comparisons.

**Cost.** Such transactions store trails. Their changes are more, and have other LSNs than 5e2a1ea6 gave them.
