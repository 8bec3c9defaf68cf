# K12. A STABLE function saw its own statement's writes

Status: fixed.

**How it showed.** `SELECT pay(10), balance() FROM generate_series(1, 3)` gave 90, 80 and 70, where PostgreSQL gives 100
three times.

**Cause.** A transaction shows one version of each row.

**Fix.** While a STABLE or IMMUTABLE routine reads a table that its calling statement has caused to be written, the
transaction hides the writes since that statement's first, by its undo log (`kv.Txn.Hide`). Refusing would have been
simpler, but would have broken `SELECT pay(id_of(name)) FROM ...`, which works.

**Test.** `sqltest/testdata/own_writes.sql`. `TestScriptsOfOwnWritesOnANode` runs it on the real store.

**Cost.** Each such read takes time in proportion to what the statement has written so far. On a lone node, 20,000 rows of
`SELECT writer(id), stable_reader(id)` over one table took 5.6 s, and 1.1 s before (one run each).
