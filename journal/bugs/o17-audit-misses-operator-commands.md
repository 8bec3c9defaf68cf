# O17. Some operator commands left no entry in the audit log

Status: fixed.

**How it showed.** A second backup within 10 s, `restore --table` and a refused restore had none, and no backup's entry
said where it went.

**Cause.** A node guessed the command from its requests, and dropped repeats by name.

**Fix.** `backup`, `restore` and `archive` announce themselves with their arguments, and again if they fail. A node
still makes its own entry for requests that nothing has announced.

**Test.** `TestARestoreAnnouncesItsArgumentsAndItsFailure` in `cmd/regionfast`, and
`TestEachAnnouncedCommandHasOneEntry` in `server/node`.

**Cost.** One more operator's method, `announce`.
