# A restored cluster kept the old one's temporary tables

Status: fixed.

**How it showed.** Found by reading. They belonged to no session, took space, and kept their types and roles from being
dropped, until a node with the same number restarted. In a smaller cluster there may be no such node.

**Cause.** Temporary tables are ordinary ones, and a node swept only its own, when it started.

**Fix.** A node also drops the temporary schemas that a restore has written, as soon as it sees that catalog.

**Test.** `TestARestoredClusterDropsTheTemporaryTablesOfTheOldOne` in `server/node`.

**Cost.** None.
