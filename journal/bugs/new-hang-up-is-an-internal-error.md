# A client that closed its sending side got `XX000`

Status: fixed.

**How it showed.** A client shut down its side of the socket while a statement ran, and went on reading. It got `XX000`,
"the client has gone", and then ReadyForQuery.

**Cause.** The reason for such a cancellation did not itself count as a cancellation.

**Fix.** It does, so the connection ends as it does when the statement was waiting for a range.

**Test.** `TestAClientThatHasHungUpItsOwnSideIsToldOfNoInternalError` in `sql/pgwire`.

**Cost.** None.
