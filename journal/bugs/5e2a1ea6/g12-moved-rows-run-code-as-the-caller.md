# G12, G13. Moving a table's rows ran its owner's code as the caller

Status: fixed. Found by an independent test of the access rules.

**How it showed.** An ordinary owner's function read a superuser's table, and set that superuser's search path.

- G12: in the superuser's REFRESH of a view with over 10,000 rows, through a domain's check, or through an index at a duplicate.
- G13: in the superuser's CREATE INDEX on a table of 130 MB that the migration had closed, through a CHECK.

**Cause.** The end of a load, and such an index build, move rows to new keys with the plan of a rewrite. That plan made every check
again, as the caller. And REFRESH took the owner's role only for its query and its inserts, not for the load's end.

**Fix.** A rewrite makes only the checks that are new, or that read a column which it adds or converts, as in PostgreSQL. So a plain
move runs no check. Running them as the owner would not have done: the owner of a superuser's `CREATE TABLE AS` is that superuser.
All of a REFRESH now runs as the view's owner.

**Test.** `TestMovingAnOwnersRowsRunsNoneOfItsCodeAsTheCaller`. All seven of its cases failed without the fix.

**Cost.** None. A rewrite does less.

**The same mistake elsewhere.** `CREATE TABLE AS`, `ADD UNIQUE ... DEFERRABLE`, `ADD PRIMARY KEY` and a change of another column's type
all had it, and are in the test. A superuser's DELETE still calls the functions of the table's indexes as that superuser, as it
would the table's triggers.
