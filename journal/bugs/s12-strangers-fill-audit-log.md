# S12. A stranger could fill the cluster's disks through the audit log

Status: fixed.

**How it showed.** One address added 327 MiB in 20 s.

**Cause.** Every refused login was stored, with 8 KB of names.

**Fix.** Names are cut to 63 bytes. A node stores 60 refusals a minute from one address and 300 in all, and counts the
rest in a `lost` entry every 2 s. The node's own log has the same bounds, and its next refusal says how many it lacks.

**Test.** `TestStrangersCanAddOnlySoMuchToTheTable` in `sql/audit`, and
`TestAFloodOfRefusedLoginsAddsLittleToTheLog` in `sql/pgwire`.

**Cost.** Refusals beyond those rates are only counted.
