# LD6, LD7. A COPY that was rolled back showed in the next table or index

Status: fixed. Found by an independent test of earlier leads.

**How it showed.** A transaction made a group of tables, or truncated one, loaded a member, and rolled back. Another role's next table, even in another
database, then had the 150,000 rows (LD7). After the TRUNCATE, the next index of the group's first table counted them (LD6).

**Cause.** A load into a member of a group commits its rows in the group's area, and reserved only its own space. The area's space or index number
had merely been counted out by the transaction, so the rollback gave it to the next object.

**Fix.** `Pin.NewLoad` first commits the counters past that area, and keeps them there through a return to a savepoint. A folder or a backup of 5e2a1ea6 may
still hold such rows. So before its first change of the catalog, each node reserves the areas that the notes of loads and of stranded rows name, and every unused
space up to the last that has a row. [The decision](../../load-keys.md) has the other options.

**Tests.** All eight cases of `TestALoadThatIsUndoneShowsInNoLaterObject` and `TestRowsThatAnOlderReleaseLeftShowInNoLaterObject` failed without the fix.
Once, a node of 5e2a1ea6 was backed up and killed amid both loads. A new table and a new index were right after the upgrade, and after the restore.

**Cost.** One more small commit for a load into a new area, and three small reads before a process first changes the catalog.

**The same mistake elsewhere.** A rewrite into a group, as by `place_with`, begins its load through the same function.
