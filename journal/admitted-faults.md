# The faults that the manual admitted

Status: in use.

An independent review found 69 faults that the manual and the journal of 5e2a1ea6 conceded. This is where each stands.

| Rows | The fault | What came of it |
| --- | --- | --- |
| [KB1](bugs/5e2a1ea6/kb1-woken-machine-answered-by-an-old-time.md), KB2 to KB8, KB11 | A machine that stops with its clock answers by an old time. | Fixed. |
| [KB9](bugs/5e2a1ea6/kb9-small-cluster-lost-time.md) | The same with two nodes. | Fixed. |
| [KB10](bugs/5e2a1ea6/kb10-three-machines-stop-at-once.md) | Three machines stop at once. | Open. More witnesses would cover more, at the price of longer waits. |
| [KB12](bugs/5e2a1ea6/kb12-concurrent-refresh.md) | A concurrent refresh was two transactions. | Fixed. |
| [KB13](bugs/5e2a1ea6/kb13-a-key-paid-twice-or-never.md) | A lone key was used up. | Fixed. |
| [KB15](bugs/5e2a1ea6/kb15-consumer-is-not-told-of-lost-commits.md), KB14 | Consumers are not told after all folders are put back. | KB14 is 500 times rarer, and open. KB15 cannot be fixed for whole machines. For folders it is fixed, if the consumer had confirmed a lost commit. |
| [KB16](bugs/5e2a1ea6/kb16-a-founders-copy-destroyed-replicas.md) | An old founder made the others lose a commit. | Fixed. |
| [KB17](bugs/5e2a1ea6/kb17-a-snapshot-voted-at-once.md), KB69 | A snapshot votes, or a founder's copy serves alone. | Partly fixed. Their pages argue that the rest cannot be. |
| [KB18](bugs/5e2a1ea6/kb18-what-recover-loses.md) | `recover` loses commits. | Reproduced. No survivor has the rows, so no fix is possible. |
| [KB19](bugs/5e2a1ea6/kb19-serial-below-an-open-transactions.md) | A serial was below an open transaction's. | Fixed. |
| [KB20](bugs/5e2a1ea6/kb20-two-holders-of-a-lock.md) | Two sessions hold one advisory lock. | Fixed, but for what its page lists. |
| KB21 | A key that has been deleted pays again. | See below. |
| [KB22](bugs/5e2a1ea6/kb22-stored-results-of-other-machines.md) | Stored results of other machines and versions. | Fixed. |
| KB23, KB61, KB62 | Sorting by bytes, spellings and encodings differ from PostgreSQL's. | They are stated differences, and break no promise of the brief. |
| [KB24](bugs/5e2a1ea6/kb24-locks-keep-too-few-out.md), KB53, KB56 | Locks keep too few out, or too many. | Fixed, but for what their pages list. |
| [KB25](bugs/5e2a1ea6/kb25-feed-reorders-statements.md) | The feed reorders statements. | Fixed. |
| [KB26](bugs/5e2a1ea6/kb26-two-writers-replaced-files.md) | Two writers of one place. | Fixed. |
| [KB27](bugs/5e2a1ea6/kb27-deleted-member-still-reads.md) | A deleted member passes a policy. | Fixed under READ COMMITTED. At other levels it is as in PostgreSQL. |
| [KB28](bugs/5e2a1ea6/kb28-any-role-delays-a-revoke.md) | Any role delays a REVOKE. | Partly fixed. |
| [KB29](bugs/5e2a1ea6/kb29-flood-refuses-payments.md), KB36, KB44, KB45 | Floods, and promise 3 under load. | See [the list of bugs](bugs/README.md). |
| [KB40](bugs/5e2a1ea6/kb40-silent-address-stops-a-small-cluster.md), KB30, KB31 | Sound nodes wait for an operator. | Open. The attempts lost commits, or failed the tests of old disks. |
| KB32, KB34, KB35, KB48 to KB50 | Hangs that were seen once, or only on many machines. | Not tried. |
| KB33, KB37, KB38, KB52 | A grown cluster, a slow link, undone parts, leftover keys. | Fixed. |
| [KB46](bugs/new-schema-change-slow-after-a-loss.md) | A schema change waits behind a rebuild. | Fixed for REINDEX, and open for a rewrite. |
| KB39, KB57, KB59, KB67 | Speed and size. | They stay listed. |
| [KB41](bugs/5e2a1ea6/kb41-jobs-that-never-commit.md), KB42 | Jobs and queue workers never finish. | Fixed, but for what their pages list. |
| KB43 | A subscription's large transaction holds others up. | Partly fixed. Writers and backups still wait. |
| [KB47](bugs/new-lossy-links.md) | Lossy links. | Fixed where they hold messages back, and open where they lose them. |
| KB51 | Schema changes wait 5 s after a loss. | That is within promise 3. |
| KB54, KB55, KB58 | Hot rows pause, and sick nodes are missed. | They stay listed, with their tests. None loses data or gives a wrong answer. |
| KB64 | Some answers come before their transaction's error. | So they do in PostgreSQL, and the transaction commits nothing. Not tried again. |
| [KB65](bugs/5e2a1ea6/lone-reader-on-a-slow-link.md) | Readers of large rows are told of an outage. | Fixed for slow links. Hundreds of readers on starved nodes were not tried again. |
| KB66 | Odd statements are unbounded. | We sent 35 statements that were made to be quadratic, exponential or endless to a real node, under a timeout of 0.7 s. Each ended within 0.8 s. A shard's turn was not measured. |
| [KB60](bugs/5e2a1ea6/kb60-small-differences.md) | Rare SQL. | Its reproduction passes. Some forms still have another code. |
| [KB63](bugs/5e2a1ea6/kb63-refresh-failed-a-backup.md) | A DROP fails a backup. | A REFRESH no longer does. The rest fails with an error, and loses nothing. |

**KB21.** Keys stay for ever by default. With `key_retention`, the operator asks for them to be deleted, and a key that is
gone cannot be told from a new one, since keys are any text. To keep something of each would be to keep them. A restore from
an older backup lacks the payment along with its key, as both are in one snapshot, so its retry pays once there too. The
real fault in this row was that an outage counted towards a key's age, and that is
[TA1](bugs/5e2a1ea6/ta1-outage-expires-keys.md).

A second reading has checked this argument. It holds for `key_retention` and for `restore`, but it left out two other ways to pay twice, both
of which the manual states. After `recover` a payment's rows can outlive their key, which is a part of [KB18](bugs/5e2a1ea6/kb18-what-recover-loses.md).
And a move by `pg_dump` takes the payments and leaves their keys, for which no fix has been tried. TA1's fix also sees only outages of the first
range. One of other ranges alone still ages keys, although none goes before its retention has passed in real time.

The same review listed [promises that had been weakened, and sentences that disagreed](weakened-promises.md).
