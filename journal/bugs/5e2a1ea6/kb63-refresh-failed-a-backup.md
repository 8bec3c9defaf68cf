# KB63. A refresh failed a running backup

Status: fixed. An independent test of the operator's tools gave it as a lead.

**How it showed.** Any REFRESH failed a running backup, so a view that is refreshed more often than a backup lasts stopped
all backups.

**Cause.** It gives the view new keys, and only a load was excused for that.

**Fix.** A materialized view is excused in the same way, if the backup's hold has lasted. A DROP, a TRUNCATE or a rewrite of
a table still fails the backup, as the manual promises.

**Test.** `TestABackupOutlastsARefresh` fails without the fix.
