# TS2. A job that waits for a migration keeps its fence, and stops all payments

Status: fixed. An independent test of the core found it at fc9ab64e, among random transactions. On 5e2a1ea6 the job gets `40001`, and nobody hangs.

It breaks the promises that no statement hangs without a fault, and that deadlocks are found. It takes one node.

## How it shows

`accounts` has 3,000 rows, one of which is written just before B begins. `runs` has one row.

```sql
BEGIN; ALTER TABLE runs ALTER n TYPE numeric;                                  -- A
BEGIN;                                                                         -- B
INSERT INTO alerts SELECT 1 FROM accounts HAVING sum(balance % 1000000) < 0;   -- B, which inserts nothing
UPDATE runs SET n = n + 1;                                                     -- B waits for A
UPDATE accounts SET balance = balance + 1 WHERE id = 1;                        -- A waits for B
UPDATE accounts SET balance = balance + 1 WHERE id = 2000;                     -- any payment waits too
```

All three still waited after 100 s. Without B's INSERT, all commit at once.

## The cause

B's scan of a busy table puts up a fence (`sql/lastrun.go`), which is lifted only while the session waits for its client.
`mayAwaitMigration` lets a transaction wait for a closed table if it holds no lock, but `Txn.Holds` does not count fences.
`awaitMigration` polls the catalog, so the search for deadlocks does not see that wait.

## The fix

Both polls for a newer catalog are now `Store.AwaitNewer`, which has the session take its fences down first (`sql/catalogwait.go`).
The job gets `40001` if what it has read then changes. The test is `TestAJobThatWaitsForAMigrationDoesNotKeepItsFence`.
