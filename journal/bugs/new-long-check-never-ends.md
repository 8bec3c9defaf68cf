# A constraint whose check took over five minutes was never added

Status: fixed.

**How it showed.** `ALTER TABLE ... ADD CHECK`, whose scan took 400 s beside writes to another table, began that scan
again and again. It would have failed with `72000` after sixty tries. The guide promises a table of any size.

**Cause.** The check of the old rows reads one snapshot, and its versions were collected after `version_retention`.

**Fix.** A check that has run for a minute takes a hold on history, as a backup does, and renews it. A check inside a
transaction block still has only as long as any transaction.

**Test.** `TestALongCheckOfAConstraintHoldsItsSnapshot` in `sql`.

**Cost.** Disk: old versions stay for as long as such a check runs, and four minutes longer if its node dies.
