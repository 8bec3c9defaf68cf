# P3. A whole transaction's answers came before its 57014 or 57P03

Status: fixed.

**How it showed.** A whole transaction that had fallen back to locks gave `BEGIN`, `UPDATE 1` and so on, and then the
error, which the guide says comes first.

**Cause.** Answers were taken back only if they rested on assumptions.

**Fix.** They are taken back for those four errors whenever the transaction is whole and may write. Two cases remain,
and the guide names them. Answers that have been streamed cannot be taken back. And a client must learn of a session's
advisory lock or a procedure's commit, which outlast the failure.

**Test.** `TestATimeoutComesInPlaceOfAWholeTransactionsFirstAnswer` and
`TestATimeoutReplacesTheAnswersOfATransactionThatCannotRunAgain` in `sql`.

**Cost.** None.
