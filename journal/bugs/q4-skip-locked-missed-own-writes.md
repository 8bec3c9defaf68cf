# Q4, T4. SKIP LOCKED in a trigger or a function missed its statement's writes

Status: fixed.

**How it showed.** In an AFTER trigger of a transaction's first write, `FOR UPDATE SKIP LOCKED` left out the row that
had just been written.

**Cause.** It read outside the transaction unless a finished statement had written.

**Fix.** It asks whether the transaction holds any write.

**Test.** `sqltest/testdata/own_writes.sql`.

**Cost.** None.
