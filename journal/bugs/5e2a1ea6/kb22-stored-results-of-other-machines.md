# KB22. A partition key or a domain rested on another machine's results

Status: fixed. The manual conceded it, and an independent review of the known faults listed it.

**How it showed.** We had no two C libraries, so a test replaced a routine by one that differs in the last digit. A query
then missed a row, which was in the next partition. After an upgrade, a value that broke its domain's CHECK went unnoticed.

**Cause.** Only indexes noted their machine, and only a table's own CHECKs were marked by an upgrade.

**Fix.** No query prunes by a key that may depend on the machine. No unique key can have such an expression, so a row in the
next partition does no other harm. A table is checked again if a CHECK of a column's domain may have changed. A domain
inside an array or a composite is not looked at.

The row also listed that a generated column shows its old values until they are renewed. Those are the committed values,
which PostgreSQL would show for ever, and a write that needs a unique one waits. So we left that.

**Test.** `TestARowIsFoundWhereverAnotherMachineHasPutIt` and `TestAnUpgradeChecksTheValuesOfADomainAgain` fail without the
fix.

**Cost.** A query of such a table reads all its partitions.
