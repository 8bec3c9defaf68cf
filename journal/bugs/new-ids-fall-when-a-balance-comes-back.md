# An entry could have a lower id than earlier entries of its account

Status: fixed.

**How it showed.** Twenty clients posted +1 or -1 under `FOR UPDATE`, each with a serial id and the running balance. In
order of id, 349 of 1,438 entries did not follow from the one before, so the highest id was not always the latest
balance. There was no fault, and a single node did it too. [K6](k6-sequence-goes-backwards.md) had missed this.

**Cause.** Speculative runs and members of groups are validated by value. One that had drawn its id outlasted others
that changed the balance and put it back, and then committed after them.

**Fix.** A run that has drawn under `CACHE 1` relies on the versions of the rows that it had seen, too
(`kv/txn/drew.go`). Its leaseholders refuse a version from after its value was reserved, unless the executor's previous
group wrote that. The executor has a member run again if another has written its row meanwhile. That includes a row
which a scan had shown before the draw, and which the run locks only afterwards. The first fix missed those.

The same now holds for the key of `pg_advisory_xact_lock`. Under that lock, a reader that polled for higher ids had missed
2 of 245 rows. [A lock that leaves no version](new-ids-under-a-lock-without-a-write.md) was mended later.

**Test.** `TestEntriesRiseWithARunningBalanceThatComesBack` in `server/node`, and `sim/drew_test.go` with three planted bugs.

**Cost.** None was measured. In five regions, 20 s gave 1,465 postings with none out of order, against 1,438 at 858e19d.
