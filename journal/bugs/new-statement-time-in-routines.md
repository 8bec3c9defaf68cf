# No lock ordered `statement_timestamp()` inside a routine

Status: fixed.

**How it showed.** This is what [V9](new-shared-locks-order-nothing.md) left. Two transactions add to one row, and each then sends a statement
whose function or trigger stores `statement_timestamp()`. The later time can commit first, so a reader that polls by it can miss a row.
Every such history is strictly serializable, so promise 2 holds. But PostgreSQL's lock would have ordered the two times.

**Cause.** The time was renewed before a statement ran, if its plan called the function. A routine's body is planned only when it is called.

**Fix.** A later message's time stays open until its first reading of either clock, which takes the locks (`sql/clock.go`). So it has one
time, which is never after its `clock_timestamp()`, however the call is reached. If the plan, or the body of a routine or trigger in it,
names the function, that reading comes before the statement runs.

**Rejected.** To renew the time before every statement that has a routine would take a hot row from 70 commits a second to 6. A search of
the bodies alone cannot see into `EXECUTE`. To start the statement again at the call would draw its serials twice.

**Wrong guess.** We held that by the call it is too late to take another time. That is so only if the statement has read a clock,
and then that reading will do.

**Test.** `TestAdditionsCommitInTheOrderOfTheStatementTimesOfTheirRoutines` in `server/node`, and the one after it.

**Cost.** Additions before such a statement cease to commute. If only a deeper routine makes the call,
`clock_timestamp() - statement_timestamp()` leaves out the work before the first reading.
