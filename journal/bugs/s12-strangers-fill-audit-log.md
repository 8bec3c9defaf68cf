# S12. A stranger could fill the cluster's disks through the audit log

Status: fixed.

**How it showed.** One address added 327 MiB in 20 s.

**Cause.** Every refused login was stored, with 8 KB of names.

**Fix.** Names are cut to 63 bytes. A node stores 60 refusals a minute from one address and 300 in all, and counts the
rest in a `lost` entry every 2 s.

**Test.** `TestStrangersCanAddOnlySoMuchToTheTable` in `sql/audit`.

**Cost.** Refusals beyond those rates are only in the node's own log.
