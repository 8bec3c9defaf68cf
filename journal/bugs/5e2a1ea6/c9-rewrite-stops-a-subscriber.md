# C9, C10. A rewrite stopped a feed's subscriber, or doubled its rows

**Found by** an independent test of the connectors.

**How it showed.** A subscriber refused the truncation that stood for a rewrite, as a partitioned or unpublished table referred to its table (C9).
With a publication that had no deletions, each row whose identifying text changed came a second time (C10).

**Cause.** The feed added only the referring tables that it could, and truncated anyway. It made a deletion and an insertion of a row that it could not match, and then dropped the deletion.

**Fix.** `removeAllRows`, for tables of any size, deletes the old rows if some referring table cannot be truncated too. Without deletions, the unmatched rows are not sent, as in PostgreSQL.
A transaction that writes a table after rewriting it now has trails, so that its own insertions can be told from those.

**Tests.** `TestATableIsNotTruncatedIfOneThatRefersToItCannotBe` and `TestARewriteRepeatsNoRowInAFeedWithoutDeletions`, which were seen to fail without the fixes.

**Cost.** A message for each old row, and those trails.

A publication with truncations and no deletions still sent such a truncation for a large table. It now sends nothing for that rewrite, as PostgreSQL does.
`TestAFeedWithoutDeletionsHasNoTruncationThatASubscriberWouldRefuse` was seen to fail without that.
