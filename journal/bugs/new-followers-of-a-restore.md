# A slot or an archive that began before a restore into its cluster was wrong

Status: fixed.

**How it showed.** Found by reading. The slot sent none of the restored rows, and no error. A restore from that archive,
to a moment in the middle of the first restore, gave an empty database whose first new table had the old one's rows.

**Cause.** A restore writes the rows first, and the catalog last.

**Fix.** The last step of a restore makes the cluster's slots lost. A replay leaves out the keys of tables that its
catalog has yet to make.

**Test.** `TestASlotAndAnArchiveThatFollowARestoreAreExactOrFail` in `server/node`.

**Cost.** None.
