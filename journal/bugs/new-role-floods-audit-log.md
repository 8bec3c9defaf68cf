# A role with no privileges could fill the disks through the audit log, and push others' entries out

Status: fixed.

**How it showed.** A role cancelled its own idle session in a loop, or sent statements that were refused. Five nodes
stored 120,000 entries in 8 s, and nothing expires. The queue was full meanwhile, so other roles' logins and refusals
became part of a count that named nobody.

**Cause.** Only refused logins had a bound, and the queue was first come, first served.

**Fix.** On each node a role has a share for each kind of entry that belongs to no transaction: 16 MiB at once, and then
4 KiB a second. The rest are counted under its name, address and kind, in the table and in the node's log. A quarter of
the queue, which has grown by that much, is kept for roles that have made few entries.

Any certificate of the authority could likewise write 8 KB to the node's own log with each operator's command that it was
refused. Those lines are now short, and have the bounds of refused logins.

A role's changes of its own password commit with their entries, and had no bound. They now have a share too, beyond which
they fail with `53000`. At first the statement's parameters were not counted, and with `PASSWORD NULL` and a thousand
unused ones a role added 950 MB in 20 s.

**Test.** `TestARoleCannotFillTheAuditLogByChangingItsPassword` and
`TestParametersCountAgainstARolesChangesOfItsPassword` in `sql`,
`TestARoleCanAddOnlySoMuchToTheTable` and `TestAFloodLeavesRoomInTheQueueForOthers` in `sql/audit`, and
`TestARolesCertificateCannotFillTheNodesLogWithCommands` in `server/node`.

**Cost.** An application that logs in to one node over 30 times a second, for hours, has the further logins counted by
address and not listed.
