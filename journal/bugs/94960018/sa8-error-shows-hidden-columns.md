# SA8: an error's detail was judged by the role that was left after the rollback

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** Under `SET LOCAL ROLE teller`, 5,120 of 5,121 overdrafts of a busy account quoted the whole row, with a card's number that the teller may not read. So did errors at COMMIT, and errors that left a routine with a lesser role.

**Cause.** `login.censored` asked for the session's role when the error was sent or caught.

**Fix.** `Context.reveal` is the one place that marks an error as quoting a table, and it notes the client's role and the acting one. Both must be able to read the table, and so must the role that gets the error. PostgreSQL asks only about the acting role, and so shows a caller the rows of a definer's tables. We kept those hidden, as they were in 0.1.0.

**Cost.** None that was measured.

**Tests.** `TestAnErrorQuotesOnlyWhatTheRoleThatRaisedItMayRead`.
