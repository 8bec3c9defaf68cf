# S14, O16, S21, O15. The audit log kept passwords, and a comment kept a statement out of it

Status: fixed.

**How it showed.** `CALL hire('bob', 'hunter2')` left the password in the entry for its GRANT. The word "password" in a
DO block blanked every statement that was sent with it.

**Cause.** What to leave out was guessed from the text of the query string, and from each entry's own detail.

**Fix.** A statement is left out if, and only if, it does set a password. Its earlier entries are then rewritten in the
same transaction. One that a procedure has already committed is rewritten too, but its first version stays for
`version_retention` and in the archive. A DO block or a routine may spell out a password that it does not come to set,
so in their text the literal after the keyword PASSWORD is masked.

**Test.** `TestNoEntryOfAStatementThatSetsAPasswordHasItsText`, `TestAPasswordThatWasSpelledOutAndNotSetIsMasked` and
`TestARoleCannotKeepItsStatementOutOfTheAuditLog` in `server/node`.

**Cost.** A statement that has made over 16,384 entries fails with `54000` if it then sets a password.
