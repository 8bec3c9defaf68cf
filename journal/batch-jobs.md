# Batch jobs and long reports beside payments

## A statement that reads a busy table and writes another

**Problem, and how we knew.** Beside 100 payments a second, `INSERT INTO month_end SELECT -1, sum(balance) FROM accounts`
gave `40001` after 14 s. A copy of all balances, and `CREATE TABLE AS`, were cancelled after 45 s. A commit checks all that
its transaction has read, and nothing made the next run likelier to win.

**The first choice, which is now [the last resort](#fences-and-reservations): a later run keeps the writers out** (`sql/batchjob.go`). A run that has lost asks which of the tables that it
has read widely have been written since its snapshot. The next begins as if with `LOCK TABLE ... IN SHARE MODE` on those.
Its commit still checks every read, so a lost lock or a wrong choice of tables costs time, and never an answer. The search
for deadlocks, `pg_locks`, `lock_timeout` and the release after a gateway's death all come with the gates.

Five regions on one overloaded machine (a load average of 100 to 150), beside 100 one-row updates a second. One run each.
Each cell has the statement's time, and then the longest that an update took. None failed.

| Rows | The sum | `INSERT ... SELECT *` | `CREATE TABLE AS` |
| --- | --- | --- | --- |
| 20,000 | 0.8 s; 0.4 s | 0.9 s; 0.6 s | 1.5 s; 0.6 s |
| 200,000 | 1.6 s; 1.0 s | 5.3 s; 3.3 s | 5.9 s; 2.3 s |
| 1,000,000 | 3.0 s; 1.3 s | 22 s; 14 s | 23 s; 9.8 s |

In `regionfast bench month-end` at 100 payments a second, saving the balances and paying interest in batches had failed with
`40001`. Now every step finishes, and no payment fails. The cells are as above, from one run each.

| Entries | Saving the balances | Interest at once | Interest in batches |
| --- | --- | --- | --- |
| 330,000 | 1.2 s; 0.7 s | 1.7 s; 1.8 s | 5.3 s; 4.3 s |
| 2,000,000 | 2.0 s; 1.2 s | 9.0 s; 9.9 s | 10 s; 0.9 s |

**Its costs.** PostgreSQL stops no payment for such a job, though it is not serializable there by default. Here:

- The work is done twice, and the writers wait for all of the second run.
- For 4 s after the gate closes each payment makes a trip to it. The demo's medians went from 68, 43, 68, 73 and 93 ms to
  74, 107, 146, 175 and 198. Hot rows [fare worse](bugs/new-lock-table-let-writers-pass.md).
- An interactive transaction that has written the table when the gate closes gets `40001`.

**Whom it leaves out.** A role that could not send that `LOCK TABLE` must not stop payments, so it still gets `40001`.
So does a transaction that is sent one statement at a time. Its client's retry could take the lock, but an idle client
would then stop all payments without having asked to. A payment that adds up one account's many entries reads widely too,
so a transaction that reads only by keys first loses twelve runs. Those thresholds are judgements, and were not tuned.

**The rival: commit at the snapshot's timestamp.** It was not built at first. The reads are then true at the commit's timestamp by
construction, and no payment waits. It is strictly serializable for a lone statement, since that timestamp lies between its
start and its answer. Exact commits do not give it: theirs is a timestamp a little ahead, and this one is seconds behind,
below the target's read marks and its closed timestamp. So every span that may be written, and a new table's name, needs a
replicated reservation from before the snapshot, which the gateway keeps alive, and which goes through splits and
failovers. The target's readers, the feed and backups wait for it. Serial ids must come from a block that was reserved
earlier, and the statement must never wait for a lock. `CREATE TABLE AS` is the nearest case, since `sql/bulk` can fill a
hidden span. But its catalog entry would also have to commit in the past, below what the catalog's lease has vouched for.
To publish it later is [what REFRESH does](bugs/new-refresh-is-two-transactions.md), and is not serializable. The table's
last row says that this rival is the better design for large tables.

## Fences and reservations

**Problem, and how we knew.** At a million entries, and so 66,000 accounts, the close gave this on a shared machine. Each cell has the job's time, and
then the longest that a payment took.

| | Saving the balances | Interest at once | Interest in batches |
| --- | --- | --- | --- |
| PostgreSQL | 0.17 s; 0.21 s | 0.71 s; 0.79 s | 0.99 s; 0.28 s |
| With the lock on the table | 2.8 s; 1.5 s | 6.3 s; 6.6 s | 10.6 s; 4.9 s |

An UPDATE locked 16,384 rows at a time. Each batch was likely to find one that a payment had changed, and then the statement started again. Its commit
lost all the same, because the merchants' rows had changed, which it had only passed by. It locked the table after three such runs.

| Option | Verdict |
| --- | --- |
| Lock the target, read at the snapshot, and commit at the present | A reader between the two timestamps would see later payments without the job. That is not serializable. |
| Redo only the changed rows under a short lock | It suits only statements that go row by row, and payments still stop for the commit. |
| **A reservation, and a commit at the snapshot** | Chosen for a job that writes quiet tables. |
| Check only the columns that the filter reads, and keep the locks on rows | Each row would still need a lock, a key state and a look-up at its prepare. |
| **A fence on the scanned spans** | Chosen for a job that changes what it scans. |

Only the two that were chosen were built.

**The reservation was cheaper than we had feared.** A prepare record already does all that it needs: it is replicated, it goes through splits and failovers,
followers, feeds and backups wait for it, and a dead gateway's is recovered. So a reservation is a record that never commits. Its end always goes through
the log. Otherwise one leader could let readers in, and the next could still find the reservation and accept the job's record.

**Its costs.** Readers of the target wait, which they do not in PostgreSQL. Reads, feeds and backups give up after 10 s, so a reservation ends 6 s after the
first of them has had to wait, and the job falls back to the lock. Any role that has a table of its own can thus make a backup or the archive 6 s late.

**Measurements.** These are from [the same runs of `month-end`](report-speed.md#the-result), one of each, with 667,000 accounts. Each cell has the job's
time, and then the longest payment beside it, in seconds. No payment failed.

| Job | PostgreSQL | Regionfast | On six cores a region |
| --- | --- | --- | --- |
| Save every balance | 1.76, 0.25 | 1.23, 0.34 | 1.20, 0.34 |
| Interest in one statement | 4.95, 5.04 | 3.50, 4.09 | 3.71, 4.33 |
| Interest in batches of 10,000 | 9.34, 0.23 | 14.25, 0.78 | 13.11, 0.83 |

So batches still stop a payment for over three times as long as in PostgreSQL. The old code was only run at a tenth of this size, on a shared machine.
There the three took 2.8, 6.3 and 10.6 s, and stopped payments for 1.5, 6.6 and 4.9.

**Wrong guesses.** The first fence gave up if locks were still held behind it after 0.7 s. Beside clients that send one statement at a time, that was always
so: a payment held its wallet in one range, and waited at the fence for its merchant in another. Interest on 200,000 accounts then took 25 and 30 s. Now all
the ranges let those holders finish, and it takes 2.2 and 2.9 s. Twenty batches beside such clients take 11 s, against 5 to 7 beside pipelined ones.

**What is left.** `CREATE TABLE AS`, and a job with `nextval`, a trigger or a routine, still lock the table that they read. An interactive job still gets
`40001`. A batch takes a trip for its fence and a round for its commit, and one more trip if a row changed meanwhile.

## A report is never too old

**Problem.** A transaction's reads could fail with `72000` once it was older than `version_retention`, which is five minutes.

**The choice** (`sql/snapshothold.go`). Each node keeps one hold, for its oldest transaction between two minutes and
`snapshot_retention` old. It renews that every 15 s. A dead node's hold lapses in four minutes, and is then removed.
A hold for each transaction would cost a commit for each, and a timer on the transfer's path. As it is, a session copies a
timestamp that the node refreshes, and reads no clock. The hold is thus up to 25 s earlier than it need be.

**Its cost.** As in PostgreSQL, one idle transaction keeps all old versions, here for six hours at most.

## Attacks

- Three jobs ran over and over beside one-shot, hot and interactive transfers with serial ids, through timeouts, pauses and the deaths
  of their gateways. All 52 saved copies of two runs summed to zero, and no session hung. But transfers fell to about a sixth
  of their rate beside index builds under the same faults.
- A role that may only read stopped no payment directly or through a view. It
  [did through a definer's routine](bugs/new-reader-stopped-writers-through-a-definer.md).
- Two reports gave the same rows for 430 s, while the table was rewritten 1,139 times, three nodes were killed in turn, and one report's
  gateway was paused for 25 s. A killed gateway's hold was gone within 260 s.
