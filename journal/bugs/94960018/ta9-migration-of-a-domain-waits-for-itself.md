# TA9: a domain's migration waited for itself

**Who found it.** An independent test of transactions.

**How it showed.** An index cast to a domain. One transaction gave the domain a CHECK that calls a function, and then deleted a row. Sent whole it never ended, and otherwise it got `40001` at every try.

**Cause.** The index now called a routine, so a deletion waited for its entry records. The nodes make those only for the committed catalog, in which the index needed none.

**Options.** To rebuild the index in `ALTER DOMAIN` would run the new check on every old row, and fail where PostgreSQL succeeds. To stop counting a check's calls would disagree with older nodes, which would mark
the index as recorded while newer ones wrote no records.

**Fix.** A check changes no value, so an old row's entry can be computed without the checks, and without a call. A write does that in place of waiting, if only its own transaction has added the checks that call routines.

**Elsewhere.** A row that failed a newer check of such a domain could not be deleted at all, even if the check called nothing, since its old entry was computed with the check. Old entries now never are.
And if the check was dropped again while the nodes were making the records, a row that was written meanwhile got a wrong one, so that its entry outlived it in a partial index. The nodes now give that work up.

**Cost.** Such an index is compiled twice.

**Tests.** `TestAMigrationThatChecksADomainCanChangeTheRowsOfAnIndexThatCastsToIt` and `TestAnIndexIsNotTakenForRecordedIfItsDomainHasChangedMeanwhile`.
