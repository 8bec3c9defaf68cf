# A transfer that draws a serial does not commit in one round

Status: open.

**How it showed.** A transfer whose entry has a `bigserial` took 137 to 285 ms over five regions. Every other form of it
took 70 to 135 ms.

**Cause.** This is the cost of [K6's fix](k6-sequence-goes-backwards.md). Under `CACHE 1` a value must be above all that
any node has drawn before, and only the sequence's leaseholder knows those. The statement needs the value before it can
make the rows that it commits. The turns are the cost of committing ids in order [under a lock](new-ids-under-a-lock-without-a-write.md)
and [under a shared one](new-for-share-took-no-lock.md).

**Fix.** None. To hand out a node's own block without asking is the wrong answer that K6 was. Left to try: use such a
value speculatively, and have the commit check that the position has not moved. That would help only while a single node
draws.

**Test.** `TestATransferWithASerialTakesOneRound` in `sql`, and the case "a serial" of the slow check that a transfer takes
one round (D19). Both are expected to fail.

**Cost.** None.

**Known issue.** A transaction that draws from a sequence with `CACHE 1`, as a `serial` column does, makes two trips
before its commit. If it has first added to a row, and is sent one statement at a time, or has first taken a row `FOR SHARE`, such
transactions take turns on a hot row: three or four a second, and a crowd gets `53000`. `ALTER SEQUENCE ... CACHE 100` or a
`uuid` avoids all that.
