# KB26. Two commands replaced each other's files under `single_writer`

Status: fixed. The manual conceded it, and an independent review of the known faults listed it.

**How it showed.** Against a store that ignores `If-None-Match`, three writers of one backup's claim were all told that they
had it. A key ring could be replaced in the same way.

**Cause.** Each looked whether the file was there, and then wrote it.

**Fix.** For the few names that two commands may choose, the writers agree by votes in rounds (`backup/agree.go`). One round
of claims would be simpler, but a writer that died would then block its name for ever. A store whose lists lag gives nothing
to build on, so the default still refuses any store that fails the probe.

**Test.** `TestOneOfSeveralWritersGetsANameInAStoreThatReplacesFiles` fails without the fix.

**Cost.** With that parameter, eight more requests for each such file. The votes stay if the writer may not delete.
