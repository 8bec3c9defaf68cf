# Four small gaps in the fixes of X9, X10, S12 and P3

Status: fixed.

**How it showed.** With an authority that had run out, `cert node` replaced a working certificate by one "good for -3
days". If a role was called `"PUBLIC"`, `restore --table` left everybody's default privileges on the table. A refused
login with a long name added 32 KB to the node's own log. A whole transaction that had called
`pg_stat_statements_reset` answered before its `57014`.

**Cause.** Signing did not look at the date. `table_privileges` shows that role and everybody alike. Only the audit
entry's names were cut. The reset counted as something that the client must learn of.

**Fix.** Such an authority signs nothing. The restore always revokes from PUBLIC. The log's line has 63 characters of
the name and 256 of the reason; the number of such lines still has no bound. The error replaces the reset's answer.

**Test.** `TestAnAuthorityThatHasRunOutReplacesNoCertificate` in `network/certs`,
`TestARestoredTableIsNotPublicThoughARoleHasThatName` in `server/node`, `TestARefusedLoginAddsLittleToTheLog` in
`sql/pgwire`, and `TestATimeoutReplacesTheAnswerOfAResetOfStatistics` in `sql`.

**Cost.** None.
