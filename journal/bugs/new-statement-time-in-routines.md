# No lock orders `statement_timestamp()` inside a routine

Status: open.

**How it showed.** This is what [V9](new-shared-locks-order-nothing.md) left. Two transactions add to one row, and each then sends a statement
whose function or trigger stores `statement_timestamp()`. The later time can commit first, so a reader that polls by it can miss a row.
Every such history is strictly serializable, so promise 2 holds. But PostgreSQL's lock would have ordered the two times.

**Cause.** The time is renewed before a statement runs, if its plan calls the function. A routine's body is planned only when it is called.

**Fix.** None. By the call it is too late to take another time. To renew it before every statement that has a routine or a trigger would stop
all additions before such statements from commuting, which takes a hot row from 70 commits a second to 6. A search of the bodies
beforehand would be the way, though it cannot see into `EXECUTE`.

**Test.** `TestAdditionsCommitInTheOrderOfTheStatementTimesOfTheirRoutines` in `server/node`, which is expected to fail.

**Known issue.** Use `clock_timestamp()` in a function or a trigger if a reader polls by that time.
