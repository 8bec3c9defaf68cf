# S1, T1. A function that read a table, in an index or a CHECK, crashed node after node

Status: fixed.

**How it showed.** `CREATE INDEX` on a function that reads a table gave `XX000`, and each node that took the job over
died, again after every restart. So did the takeover of such a CHECK. A materialized view of such a function ended its
connection.

**Cause.** The sessions that fill an index or take a job over had a nil client, which every statement of a routine uses.
Nothing recovered from a panic in a job that was taken over.

**Fix.** Those sessions have a client that discards, a context and a time zone, so the index is built. They run a
table's functions with its owner's rights, and a migration that has written builds such an index in its own transaction.
A panic in a job that is taken over, a failed assertion included, is logged, and the job is removed. That also frees a
cluster that already holds such a job. The same goes for the other work that every node takes up: dropping temporary
tables, deleting stranded rows, ending a migration's pending elements, and sampling tables.

**Test.** `TestASchemaChangeMayCallAFunctionThatReadsATable`, `TestAJobWhoseFunctionReadsATableIsTakenOver`,
`TestAJobThatPanicsIsRemovedAndEndsNoNode` and `TestAJobRunsFunctionsWithTheRightsOfTheTablesOwner` in `sql`.

**Cost.** A migration that has already written closes a table while it adds an index or a CHECK that calls any routine.
Before, it did so only for routines that are not immutable.
