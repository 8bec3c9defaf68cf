# TJ3, TJ4. NOTIFY and txid_current made trips of their own to the witnesses

Status: fixed. They were regressions of [the witnesses](../../stopped-clocks.md). An independent test of the core found them.

**How it showed.** With one node in a region, whole transfers with a serial id and a `NOTIFY` missed about 24 exact commits each, and 12 committed a second (TJ3).
On a hot row, those with a `NOTIFY` or `txid_current()` fell from 128 a second to under 3 (TJ4).

**Cause.** Each began another transaction to read the clock, and that waited for witnesses. So an exact commit was late, and the members of a group waited one after another.

**Fix.** A notification's deadline asks no witness, since one that is too early only costs another attempt. A transaction's number shares its statement's trip.

**Test.** `sql.TestAWholeTransactionMakesNoSecondTripToTheWitnesses` was seen to fail without either half. The testers' cases then gave 178, 124 and 123 a second.

**Same mistake.** `pg_current_wal_lsn()` on a hot row is slow too, and was in 5e2a1ea6, since it must wait until its answer is past. It is unchanged.
