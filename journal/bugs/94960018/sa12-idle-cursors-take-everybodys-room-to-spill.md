# SA12: one role's idle cursors took all the room for spilled rows

**Who found it.** An independent test of roles and rights.

**How it showed.** A role with no privilege declared cursors `WITH HOLD` until it was refused, and stayed idle. Every sort that had to spill then got `53100`, even a superuser's.

**Cause.** `spill.Folder` had one count for the node, and nothing took room back. A cursor that had spilled held little memory, so the rule that stops the largest holder of memory did not see it.

**Fix.** Each file counts for its session, through a `spill.Holder`. A statement that finds no room stops a far larger holder, by the rule and the code that share memory (`makeRoom`). A role with fewer than 16 cursors on the disk gets another file even when the node has 128, up to 256.

**An option that was not taken.** A fixed share for each role would stop nobody, but most clusters have one role for their application, whose sort could then not use the free room.

**Cost.** The session that gives way loses its connection if it is idle.

**Tests.** `TestOneRoleCannotTakeAllTheRoomForFiles`, `TestOneRoleCannotTakeAllTheFilesForCursors` and `TestAnOrdinaryRoleCannotStopASuperuserForItsFiles`.
