# The promises that had been weakened, and the sentences that disagreed

Status: in use.

An independent review compared the manuals of 85308f66 and 5e2a1ea6. It listed 38 places where a promise had become weaker (WK), and 36 pairs
of sentences that disagreed (CD). We have read each row beside today's manual. That is a reading: the runs are on the bugs' pages.
[The admitted faults](admitted-faults.md) have a table of their own.

A second reading has checked the verdicts against the review's rows, the manual and the list of bugs, but not against the running system. It corrected
those of WK1, WK11, WK17, WK28, WK33, WK36, WK38, CD5, CD12, CD15, CD20, CD23, CD25 and CD30. For CD36 it mended SECURITY.md, which still had the wrong words.

## Weakened promises

| Rows | What had been given up | Where it stands |
| --- | --- | --- |
| WK1 | Promise 3 for a schema change beside a rebuild. | The exception has left the promise, and [Z3](bugs/5e2a1ea6/z3-dead-migration-keeps-its-table-closed.md) is fixed. But a change behind a rewrite has taken 16 s after a loss, which is [an open bug](bugs/new-schema-change-slow-after-a-loss.md). |
| WK2, WK12 | Promise 3 under TLS, and with serial ids. | These are bugs: [Z2](bugs/5e2a1ea6/z2-logins-after-a-loss.md) and [Z1](bugs/5e2a1ea6/z1-serial-ids-collapse.md). |
| WK3 | A concurrent refresh was two transactions. | Restored by [KB12](bugs/5e2a1ea6/kb12-concurrent-refresh.md). |
| WK4 to WK9 | Fresh reads and true order through a stopped clock. | Restored by [KB1](bugs/5e2a1ea6/kb1-woken-machine-answered-by-an-old-time.md), for stops of any length. [KB10](bugs/5e2a1ea6/kb10-three-machines-stop-at-once.md) is the one assumption. |
| WK10, WK19, WK21 | Figures of size and speed. | They promise no answer, and stay as measured. |
| WK11 | A serial is above all that were drawn before. | Restored by [KB19](bugs/5e2a1ea6/kb19-serial-below-an-open-transactions.md), for each statement that has been answered. The gaps stay, which PostgreSQL allows. So do the commits' waits of 1.2 or 2 s. |
| WK13, WK14, WK23 | Some waits and `40001`s were added, and fewer UPDATEs commute. | They stay. WK14 is the price of right answers, and the others fail safely. |
| WK15 | The moment of `statement_timestamp()` in a nested routine. | It stays. The time is still inside its statement. |
| WK16 | A lone `set_config` used its key up. | It is refused, since [KB13](bugs/5e2a1ea6/kb13-a-key-paid-twice-or-never.md). |
| WK17 | `SKIP LOCKED` may lock a row that it does not return. | It stays, for one round trip, as the price of [U1](bugs/u1-far-workers-starve.md)'s fix. |
| WK18 | A batch job stops others. | It stays. A serializable job that stops nobody never commits: see [KB41](bugs/5e2a1ea6/kb41-jobs-that-never-commit.md). |
| WK20 | An idle transaction keeps old versions. | It stays, as in PostgreSQL. A dropped table's room does come back, since [MN9](bugs/5e2a1ea6/mn9-idle-transaction-keeps-a-dropped-table.md). |
| WK22 | Readers never wait for a refresh. | It is weaker still, on purpose. Promise 2 comes first: see [KB12](bugs/5e2a1ea6/kb12-concurrent-refresh.md). |
| WK24 | An index on a table at rest fails an open writer. | It stays. The writer gets `40001`, and CONCURRENTLY spares it. |
| WK25 | A busy table's TRUNCATE loses its splits and homes. | It stays, and changes no answer. |
| WK26 | Only a superuser's COPY into a table with rows has any size in a block. | It stays, with `54000`. [BL10](bugs/5e2a1ea6/bl10-loads-of-any-size.md) and [TK10](bugs/5e2a1ea6/tk10-ordinary-roles-insert-is-limited.md) removed other such limits. |
| WK27 | A consumer misses nothing after any fault. | Putting all folders back is beyond promise 1. Not being told of it is a bug: [KB15](bugs/5e2a1ea6/kb15-consumer-is-not-told-of-lost-commits.md) and [KB14](bugs/new-consumer-skips-after-folders-are-put-back.md). |
| WK29 | A subscription's very large transaction stops others. | It is a bug: [Z4](bugs/5e2a1ea6/z4-subscription-withholds-after-a-loss.md). The repeated unique value is [fixed](bugs/new-undone-parts-repeat-a-unique-value.md). |
| WK28 | The feed may send a transaction as one statement, and a rewrite as a truncation. | Statements keep their order, since [KB25](bugs/5e2a1ea6/kb25-feed-reorders-statements.md), but one statement's rows still go by key. The truncation stays, and the copy equals its source. |
| WK30 to WK32 | Stores, upgrades and `init` have more conditions. | They stay, as each keeps data from being lost. [KB26](bugs/5e2a1ea6/kb26-two-writers-replaced-files.md) and [KB22](bugs/5e2a1ea6/kb22-stored-results-of-other-machines.md) mended what had only been described. |
| WK33, WK34 | An ordinary role can delay others, and add to the audit log. | See [KB28](bugs/5e2a1ea6/kb28-any-role-delays-a-revoke.md) and [MN6](bugs/5e2a1ea6/mn6-any-role-fills-the-audit-log.md). Each leaves a part, which its page lists. Triggers and search paths are as in PostgreSQL. Unlike there, an owner can still fail others' transactions with a GRANT, split without limit, and [fail a backup](bugs/5e2a1ea6/kb63-refresh-failed-a-backup.md). |
| WK35 | `SET ROLE` lost a superuser's rights, with no step in the changelog. | The changelog has the step: see [N7](bugs/5e2a1ea6/n7-wrong-steps-for-owners.md). |
| WK36, WK37 | Sentences were cut as repetition. | We know of no behaviour that went with them, but did not try each. `clients/run.sh` still tests the dumps and a killed Debezium. |
| WK38 | The README lists only the worst issues. | It has a line for each again. Those of speed and size are under "Not there yet". |

## Sentences that disagreed

| Rows | The subject | Where it stands |
| --- | --- | --- |
| CD2 to CD4, CD10 | Stopped clocks, and refreshes. | The stronger side is now true, within [KB10](bugs/5e2a1ea6/kb10-three-machines-stop-at-once.md). |
| CD20, CD29 | The order of serials, and DROP on a full disk. | The stronger side is now true: [KB19](bugs/5e2a1ea6/kb19-serial-below-an-open-transactions.md) and [DK3](bugs/5e2a1ea6/dk3-audit-log-refuses-drop.md). Ids commit in order only if they are drawn after the account's lock or UPDATE. A full disk can refuse a large DELETE. The manual says both. |
| CD12, CD13 | Reports through schema changes and loads. | Readers now outlast indexes and loads: [E7](bugs/5e2a1ea6/e7-schema-changes-fail-reports.md). A DROP, a large TRUNCATE or other row security still fails them, and [so can a refresh](bugs/5e2a1ea6/ti3-report-begun-during-a-refresh-fails.md). A writer that has used the old definition still gets `40001`, and a read of the past is refused across a change. |
| CD1, CD21, CD22 | Promise 3 under overload, TLS and flapping links. | The promise stands, and the misses are [open bugs](bugs/README.md#open). |
| CD5 | A dead region and two reboots need an operator. | It is [an open bug](bugs/k33-three-replicas-gone-or-rebooted.md). It also follows a blackout that loses only one disk. The wait loses no commit, but it needs an operator. |
| CD24, CD26, CD28 | `0A000` for all that is lacking, a consumer that misses nothing, and a backup beside a subscription. | The stronger side stands, and the exceptions are bugs: [K44](bugs/k44-wrong-codes-and-early-checks.md), [KB15](bugs/5e2a1ea6/kb15-consumer-is-not-told-of-lost-commits.md) and [Z4](bugs/5e2a1ea6/z4-subscription-withholds-after-a-loss.md). |
| CD6 | No upgrade has yet been a rolling one. | It is still so, as the fixes changed the protocol again. The manual says when the recipe applies. |
| CD7 | A key that pays twice, or never. | [KB13](bugs/5e2a1ea6/kb13-a-key-paid-twice-or-never.md) is fixed, and [KB21](admitted-faults.md) has the argument for the rest. |
| CD8, CD9, CD18 | Size and speed. | They stay listed. A large commit now ends, since [KB37](bugs/5e2a1ea6/kb37-large-commit-on-a-slow-link.md), and the README gives the payments' p99 beside a COPY. |
| CD11 | What an error has committed. | The sentence is about the transaction that got the error. Earlier ones of a procedure are not that. |
| CD14, CD16, CD17, CD19 | Whom schema changes and refreshes hold up, when locks are lost, and what keeps its splits. | The words were wrong, and are mended. |
| CD15 | A large COPY takes the catalog's lock. | The list in clients.md has it since the second reading. |
| CD23 | Errors of memory and disk. | The README's table has them now, but not `57P01`, which ends the connection. A payment is stopped only on a node that nears its system's limit. |
| CD25 | The feed has nothing that was rolled back. | A feed gets a subscription's parts and their undoing as one transaction, so that no consumer commits a part. [TT1](bugs/5e2a1ea6/tt1-unpublishing-sends-parts.md) found a case in which one did. |
| CD30 | An idle transaction keeps old versions. | As WK20. It makes nobody wait, but it takes room on every disk, and SECURITY.md now says that any role can do so. |
| CD32 | Whether REVOKE stops an open transaction. | The stronger side is true. It "may" fail only since a transaction need not use the right again. |
| CD27, CD31, CD33 to CD36 | Replica identity, the audit log's bound, the schema of the past, versions of expressions, emptying a lone node, and a sixth region. | The words were wrong, and are mended. |
