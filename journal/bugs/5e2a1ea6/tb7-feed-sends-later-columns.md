# TB7. The feed sends a write by the columns that its table got afterwards

Status: fixed. Found by an independent test of the connectors, on one node and with no fault.

**How it showed.** PostgreSQL 15 subscribes to `accounts (id int PRIMARY KEY, balance int, cents bigint)`, which has the row
`(1, 5, NULL)`. A migration runs here, in one transaction:

```sql
UPDATE accounts SET cents = balance * 100 WHERE cents IS NULL;
ALTER TABLE accounts DROP balance;
ALTER TABLE accounts RENAME cents TO balance;
```

The subscriber then has `(1, 500, NULL)`. Once it makes the same two changes of the schema, its balance is NULL, and nothing
has reported an error. That came in 3 runs of 3. The balance is 500 if PostgreSQL publishes, or if the UPDATE commits by itself.

**Cause.** It was read in the code. A commit with no trails is decoded by the definitions that it leaves: see
`decodeSchemaChange` in `sql/feed/decode.go`. In `sql/catalog`, neither `exposure` nor `noteEdits` counts a change of the
columns as a reason to note the earlier definition.

**Same mistake.** Each of these was seen once.

- An INSERT that is followed by DROP COLUMN lacks that column's value. If it is NOT NULL, the subscriber stops.
- An UPDATE that is followed only by RENAME COLUMN comes under the new name.
- An INSERT that is followed by `ALTER TYPE ... RENAME VALUE` has the later label.
- An UPDATE that is followed by `REPLICA IDENTITY USING INDEX` has the later identity, which stopped the subscriber of a
  publication of inserts and updates.

**Fix.** A transaction notes its steps if it writes a table that a feed may send, and then changes its columns, its identity, its name, its schema's name or any enum: see `renamedBy` in `sql/catalog/edits.go`.

**Cost.** Such a commit has trails.

**Test.** `TestAWriteIsSentByTheColumnsOfItsOwnMoment` in `server/node` was seen to fail without the fix.
