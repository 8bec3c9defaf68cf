# OL10. A rewrite truncated a consumer that keeps deleted rows

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** A large rewrite was sent as a truncation and all rows, even without deletions. So that consumer would lose the rows that only it still had. One run with a real subscriber did not get that far within a minute.

**Fix.** The feed makes its own truncations only of tables whose deletions it sends. Otherwise it sends nothing, like PostgreSQL.

**Test.** `TestARewriteTruncatesNothingInAFeedWithoutDeletions`.
