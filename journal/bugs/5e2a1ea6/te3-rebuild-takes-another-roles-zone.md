# TE3. A rebuild takes the time zone of a role that has never written the table

Status: fixed. Found by an independent test of the fixes of loads and rights. It came with [the fix of N1](n1-rebuilds-ignore-settings.md).

**How it showed.** Under 85308f66, `admin` made a table, a unique index on a function that casts a `timestamptz` to a date, and all the
rows, in UTC. One other role could log in and update the table, and had New York as its default zone. After the upgrade the index
missed a stored row and took its duplicate, in 3 runs of 3. It is right without that default, and after an upgrade to 5e2a1ea6.

**Cause.** `access.WritersSettings` leaves out all superusers if any other role can write the table, even the one that owns it.
The manual says that the owner's defaults win if the writers' differ. A new index has the same fault, since its `Origin` does not hold
a setting that its maker had left at the built-in value.

**Test.** `TestARebuildPrefersTheOwnersZoneToAnotherWriters` in `sql` fails without the fix.

**Fix.** A role's own defaults count only if it may alter the table.

**Cost.** An index that relies on the defaults of a mere writer is [rebuilt without
them](n11-rebuild-lacks-a-writers-zone.md), as in 5e2a1ea6.
