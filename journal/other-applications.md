# Other people's applications

**Status:** in use. The applications were Formance Ledger 2.4.19, Lago's schema (6ed8493) and Hyperswitch's 575 migrations (add179f). All figures are single runs on a crowded machine, unless we say otherwise.

## A large schema

**Problem.** Lago's 3,885 statements took 536 s on one node, against PostgreSQL's 4 s. We guessed that some work grew with the catalog. That was the smaller part: the node's cores were 95% idle.

| Step | Time, s | PostgreSQL beside it |
| --- | --- | --- |
| As it was | 592 | 14 |
| An index or a foreign key on a table of under 16 rows does not wait for its changes | about 60 | |
| A snapshot takes its look-ups over from an earlier one | 37 | 12 |

Each index and key first asked whether its table was being written, and a quiet range takes most of a second to answer for the present. The look-ups were 28% of the CPU after that.
Our first version of them fell back to a whole build whenever two objects had one name, which two system objects always have. It gained nothing. Each name now has a list.

Every change still reads the whole catalog back from its range, and compares all tables to find garbage. So a statement's cost still grows with the catalog, to about 20 ms at Lago's size.

## An outbox

**Problem.** A poll after 300,000 deletes took 61 to 138 ms, since it stepped over each.

| Option | Verdict |
| --- | --- |
| Collect deleted rows sooner | An open report keeps them for hours. Not built. |
| The gateway's plan remembers where its last run found the first row | Only the leaseholder knows that nothing has been written before that. Not built. |
| **The leaseholder remembers long runs of deleted keys** (`rowcache/cleared.go`) | Chosen. The row cache already hears of every write, and forgets at every change of lease or bounds. |

A new leaseholder's first poll still steps over all of them, as does a read from a follower.

## Formance

- **Its columns' defaults call a function that makes a temporary table.** A routine may now do that amid a write, since a new table changes no running plan. If the outer statement runs again, the table is undone with its rows.
  `IF NOT EXISTS` on a table that exists takes no turn to change the catalog, or all payments would have queued for it.
- **Postings to different accounts conflicted in a new table.** A sample of a few rows makes every index seem to name one row. We first let the narrower index win a tie, which mended our small case.
  Formance's first payments still got `40001`, 8 of 214 and then 4 of 265. We took the cause to be a join that read all of a ledger's accounts, and a table of under 100 rows now says nothing about its values.
  The next run from an empty database had no failure in 52 payments. We did not see that join's plan.
- **Prepared plans filled a node.** They may now take a quarter of the sessions' memory, and beyond that they replace each other at random.

Eight clients in us-central and eu-central made two or three payments a second on 15 nodes, where PostgreSQL had made 13. Formance hashes its log under one lock, so each payment's trips add up.
A connection's first payment holds the catalog's turn until it commits, and one waited 27 s behind the others. **Temporary tables that live in the session's memory** would end that wait and two trips for each payment. They are not built.

## Three runs beside PostgreSQL

[The benchmarks](../docs/benchmarks.md#other-peoples-applications) have the figures, which are of 12b0eda0. Each had four cores, ahead of other work on a machine whose load average was 200 to 300.

**Lago** was loaded by `psql -f`, first into a new node with `--memory 4GiB` and then into a new PostgreSQL. We took 5.1, 3.9 and 3.7 times as long, against an aim of five at most. The second pair shared its cores with two of Formance's runs.
The first 1,800 statements take 0.5 ms each or less, and the indexes and keys after them 12 to 20. The profile is flat. Reading the catalog back, comparing it and finding garbage take under a tenth of the CPU each, so we changed nothing.

**Formance** had one server in us-central and one in eu-central, on a new cluster of 15 nodes. Eight clients each funded an account, and then paid among twelve accounts for 30 s, so they also waited for each other's locks.
Its 59, 51 and 53 payments all succeeded, and each had its transaction and its log entry. PostgreSQL made 185. Two clusters shared the cores in each run. The last four of the first payments each waited about 3 to 4 s longer than the one before,
and on PostgreSQL 1.2 s longer, since all of them lock the funding account. So the catalog's turn is not the only queue, and temporary tables in memory would not end all of that wait.

## ctid

Hyperswitch backfills with `WHERE b.ctid = batch.ctid`. Subscriptions already named a row's key so. We did not offer it to every statement, because copying tools read tables in ranges such as `ctid < '(1000,0)'`, and
would get wrong rows in silence. Only an UPDATE or a DELETE may name it, and only to match rows. Such a match read the whole table, until [TA2](bugs/94960018/ta2-claim-by-ctid-finds-no-job.md).

At first a check of the statement's text enforced that. An outside test got past it twice, the second time with aliases, scalar subqueries and arrays, where a comparison with `'(0,5)'` chose the wrong rows.
So `ctid` now has a type of its own, which the planner neither converts nor returns, and the check of the text is gone.

Our first rule listed the uses that are refused, and an outside test found four more that gave wrong rows in silence, such as a comparison of rows and an alias. The rule now lists the uses that are allowed.
