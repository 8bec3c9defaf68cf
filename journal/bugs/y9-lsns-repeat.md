# Y9. Debezium skipped most of a large transaction

Status: fixed.

**How it showed.** Debezium was stopped after a small commit that came just before an insert of 200,000 rows. When it
started again it delivered only the end of that insert, with no error.

**Cause.** A transaction's changes count back from its commit, one nanosecond each. So one of the insert's rows had the
LSN of the commit before it. Debezium skips all up to the first message with the LSN that it has stored, and the stream
resumed after the real owner of that LSN.

**Fix.** Beyond its own tick, a transaction uses only the lower half of each. Commits, and the last 510 changes of each
transaction, are in the upper halves.

That first fix still let two large transactions that commit close together share LSNs, which a consumer that removes
duplicates by LSN takes for repeats. No rule without state avoids it, as each tick may hold a transaction that needs more
than a tick has. So a transaction now steps over the LSNs that earlier ones have taken (`sql/feed/lsn.go`). The slot stores
those as of its confirmed position, and every stream decodes from there, as PostgreSQL's does, whatever it is asked to skip.

**What we did not choose.**

- Joining the transactions that overlap makes every LSN unique. But a commit's LSN would no longer be its timestamp, and
  would differ between slots. PostgreSQL's subscriber hands a table over from one slot to another at an LSN, and would
  then apply some rows twice.
- Counting forwards fails because Debezium resumes from a change's LSN, which would be past its commit.
- Storing each large transaction's LSNs before sending it would cost a commit across regions for each.

**Test.** `TestALargeTransactionTakesNoLSNOfTheSmallOnesBeforeIt` and `TestEveryChangeKeepsOneLSNOfItsOwn`
in `sql/feed`.

**Cost.** The changes of transactions with over 1,022 have other LSNs than under 85308f66, so Debezium must not be in
the middle of one at the upgrade. A stream reads again what its consumer has stored and not confirmed. Advancing a slot
cannot see what it skips, so it counts all the LSNs of that time as taken, and of half a second before.

[A second reading](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
