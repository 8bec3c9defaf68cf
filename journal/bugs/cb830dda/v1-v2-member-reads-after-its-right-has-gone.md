# V1, V2. Under READ COMMITTED a role reads on after its right has gone

Status: fixed. An independent review found both at cb830dda, on one node with no fault. PostgreSQL 15 stops the role in each.

**V1.** A role's row in `members` is deleted. Its open transaction still gets rows from a `SECURITY DEFINER` routine, or a `security_barrier` view, that looks it up there.
Only the look-ups of policies were checked.

**V2.** A role still passes a policy after an enum's label is renamed, a column is added, two schemas of routines are swapped, or a routine behind `EXECUTE` is replaced.
The check compared a list of properties of the catalog, and these were not on it.

**Found on the way.** If a table of members also has a column that is added to, a look-up relied only on the columns that it had read. A later statement
was answered from those, and neither the move of the snapshot nor the check looked at them.

**Fix.** [One rule](../../look-ups-under-read-committed.md) covers policies, routines, views and the catalog.

**Test.** `TestEveryGuardStopsARoleWhoseRightHasGone` in `server/node`.
