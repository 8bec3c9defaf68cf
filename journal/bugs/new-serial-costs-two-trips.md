# A transfer that draws a serial does not commit in one round

Status: partly fixed.

**How it showed.** A transfer whose entry has a `bigserial` took 137 to 285 ms over five regions. Every other form of it
took 70 to 135 ms.

**Cause.** This is the cost of [K6's fix](k6-sequence-goes-backwards.md). Under `CACHE 1` a value must be above all that
any node has drawn before, and only the sequence's leaseholder knows those. The statement needs the value before it can
make the rows that it commits. The turns are the cost of committing ids in order [under a lock](new-ids-under-a-lock-without-a-write.md)
and [under a shared one](new-for-share-took-no-lock.md).

**Fix.** A busy sequence takes no trip, and additions that draw from it commute: see [serial ids](../serial-ids.md). A quiet one
still makes its trips, so as to leave no gaps. So does one whose columns are too narrow for the gaps, or are unknown.

**Test.** The case "a serial" of the slow check that a transfer takes one round (D19) first makes its sequence busy. It passed its latest run,
with medians from us-east of 93 and 96 ms against a limit of 100.
`TestATransferWithASerialTakesOneRound` in `sql` has a quiet sequence, and is expected to fail.

**Cost.** See that entry.

**Known issue.** `nextval` makes two trips if its sequence is quiet, or is busy on several nodes and fills no column or one that is not `bigint`,
as a plain `serial` does. Use `bigserial`.
Additions to a hot row that then call it can wait for seconds, or get `53000`, in the first ten seconds of a load,
and collapse at about half of the usual peak, or sooner if nodes stall.
