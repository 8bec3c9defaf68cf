# TS3. A deadlock through a closed table and a session's advisory lock is never found

Status: fixed. An independent test of the core found it at fc9ab64e. 5e2a1ea6 has it too.

It breaks the promise that deadlocks are found, also through advisory locks. It takes one node, and a table `runs` with a row.

```sql
BEGIN; ALTER TABLE runs ALTER n TYPE numeric;   -- A
BEGIN; SELECT pg_advisory_lock(1);              -- B
UPDATE runs SET n = n + 1;                      -- B waits for A
SELECT pg_advisory_xact_lock(1);                -- A waits for B
```

Both still waited after 30 s. PostgreSQL gives B `40P01`. Without B's lock, both commit.

The cause is like [TS2's](ts2-fence-outlasts-a-wait-for-a-migration.md). `mayAwaitMigration` does not count the session's advisory locks, and
`awaitMigration` is outside the search for deadlocks. A whole transaction waits in the same way in `awaitReopening`, which was only read.

## The fix

A wait for a newer catalog is a wait for whoever has the turn to change it. So after a second, a session that holds locks also queues for the turn,
where the search for deadlocks sees it. That covers `awaitMigration`, `awaitReopening` and `awaitForthcoming`, though no test shows the last.
A queue would keep the cleaning up after a failed migration from its turn, so a waiter that gets the turn cleans up itself.

The first attempt also queued a reader for which `LOCK TABLE` waits. That gave `40P01` where the migration had gone ahead with no error, and was dropped.
`lockPastTokens` is unchanged: the holder's node takes the lost lock again, and the waiter then queues for it.

The tests are `TestADeadlockThroughAClosedTableIsFound` and `TestHoldersOfAdvisoryLocksWaitForAMigrationHoweverItEnds`.
