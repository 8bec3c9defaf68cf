# JB3. A copy that had grown stopped the original database

Status: fixed before any release had it. Found by an independent test of the fix of [K4](k4-copy-at-another-path.md), which caused it.

**How it showed.** A database of one node was copied to another path of its machine, and two nodes joined the copy, as a rehearsal. At its next start the original exited, and told its operator to move it aside.
If the rehearsal had ended, it waited for those nodes for ever.

**Cause.** A node read the lists of peers that its cluster had left at any path, so the original took the copy's list for its own.

**Fix.** That change is undone. The two stories leave the same files: two folders with one beginning, of which one has grown. Only the operator knows which is the real one. We looked at these narrower rules, by argument:

| Use another path's list unless | It still stops an original that |
| --- | --- |
| this path has served since that list began | was stopped during the rehearsal |
| the stamp page vouches for the folder | has been rebooted |
| the machine has a memo that this path has ever served | last ran 0.1.0, has been moved or mounted elsewhere, or has lost the memo |

**Cost.** K4 is open again for another path, as in 0.1.0. Such a copy harms only its own clients, and somebody has to put it there and start it with no `--join`.

**Test.** `TestADatabaseIsNotHeldUpByACopyThatHasGrownOnItsMachine` in `server/node`.
