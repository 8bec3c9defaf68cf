# TB2. An update of a UNIQUE DEFERRABLE column stops a subscription for good

Status: fixed. Found by an independent test of the connectors, on one node and with no fault.

**How it showed.** Both sides have `t (id int PRIMARY KEY, pos int UNIQUE DEFERRABLE, doc text)`. These run on PostgreSQL 15:

```sql
INSERT INTO t VALUES (1, 1, (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) g)), (2, 2, 'x');
-- Subscribe, and wait for the first copy.
UPDATE t SET pos = 3 - pos;
```

The subscription fails with `23505` at every try, in 3 runs of 3. With no large value, `SET pos = pos + 1` on 70,000 rows
did the same in one run. A PostgreSQL subscriber applies both kinds.

**Cause.** It was read in the code. `flush` in `sql/subscription/merge.go` makes a statement for each shape of row, and an
unchanged large value gives a row another shape. Each part of a large transaction has its own statements too. A constraint
that is not INITIALLY DEFERRED is checked after each of those, which is in the middle of the source's statement.

**Leads.** Each of these stopped a subscription in one run, and did not stop PostgreSQL's. They too come of applying changes by SQL.

- Deleting one of two equal rows of a table with no key, if they break a CHECK that is NOT VALID. The other is inserted again.
- Updating a table of 1,001 columns that has no key, which gives `54011`.
- Updating a table that is partitioned only here, if only its partitions have keys, or if a foreign key refers to it and the row moves.

**Fix.** The worker's session checks every deferrable key at its commit. The leads are not fixed, but a table whose partitions have the keys is [now found by those](c3-root-with-another-identity.md).

**Cost.** The checks take memory until then. A transaction that is too large for one commit is still checked after each of its parts.

**Test.** `TestASubscriptionChecksADeferrableConstraintAfterAllRows` in `sql/subscription` was seen to fail without the fix.
