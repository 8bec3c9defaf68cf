# Where a ruined transaction gets its error

**Problem, and how we knew.** Every statement was followed by a check of the catalog and of the rows that its transaction had seen. After a caught error, that check
could fall to `ROLLBACK TO` or `RELEASE`. psycopg, Django and SQLAlchemy hide the errors of those, and take a COMMIT that answers `ROLLBACK` for success.
Independent tests lost four payments of four in this way ([UA11](bugs/94960018/ua11-release-fails-after-a-caught-conflict.md), QA1, QA2 and QA10).

| Option | Verdict |
| --- | --- |
| Remember a caught `40001`, and repeat it at COMMIT | It misses a timeout, after which nobody has yet seen the conflict (QA2). |
| Have every COMMIT of a failed block give an error | It ends the silence, but PostgreSQL answers `ROLLBACK` there, and programs rely on that. Drivers would still be left in a failed block that they take for sound. |
| Have `ROLLBACK TO` fail if the transaction cannot commit | That is the bug. |
| Check nothing after statements that show nothing | Chosen. They rest on no row and no definition, so there is nothing to take back. The next query or the COMMIT makes the check. |

These were compared by reasoning, and only the last was built.

**The choice.** A step is *housekeeping* if it changes only the session (`txn_housekeeping.go`). It is not checked, timed or cancelled, and a failure inside
`ROLLBACK TO` is kept for the COMMIT. The second option remains as a net under it, only for errors that PostgreSQL would not have given: no memory for a savepoint, and
an error under a savepoint that has taken the place of all the answers of a whole transaction.

**What we had not expected.** The Parse and the Bind of `COMMIT` and `ROLLBACK` were checked too, so a driver's `ROLLBACK` could fail and leave the block open.
A whole transaction that timed out under a savepoint left the session idle, so a client's fallback was committed by itself, and its `COMMIT` answered `COMMIT`.

**Cost.** A ruined transaction learns of it a statement later. Each step of the extended protocol looks its statement up once more.
On a busy machine, `BenchmarkTransfer` in `sql/session` took 22.5 to 28.1 µs with that look-up and 20.9 to 26.5 µs without, in five alternate runs each. The medians were 26.2 and 25.2 µs,
which is within the noise. It allocates no more.

## The comparison with PostgreSQL

`TestSessionsAreToldWhatPostgreSQLTellsThem` lets the node answer first. Where that gives an excused `40001`, PostgreSQL is made to raise one too, so that the two stay in step.
Its 200 seeds take 7 s on four cores, and about half of their transactions commit. Seeds 1,000 to 3,499 passed too. With one fix taken out at a time, it first failed at these seeds:

| Fix taken out | Seed |
| --- | --- |
| UA11 | 10 |
| QA2, with a caught `40001` still remembered | 59 |
| QA1 | 44 |
| QA7 | 19 |
| QA5 | 28 |
| UA15 | 23 |
| QA3 | 6 |
| QA9 | 48 |

Its first run found a hole in our own fix. We had kept a block failed only if a savepoint was open when its error came. But a run on guesses waits for its locks at the commit,
when every savepoint has been released.

In `clients/`, 94960018 misled nine of the ten ways to use a driver or an ORM, JDBC's `autosave` among them. Rails 6.1 was not misled.
