# Y16. Debezium took a healthy slot for a lost one

Status: fixed.

**How it showed.** With `snapshot.mode=when_needed`, Debezium sent the whole table again after a clean restart.

**Cause.** It wants the slot's `restart_lsn` below the last commit that it has stored. We reported the confirmed position,
which its driver moves on with each keepalive.

**Fix.** `restart_lsn` is just below the commit before the last one that was confirmed (`sql/feed/restart.go`). It still
shows a slot that has been made anew or advanced. A lag of a fixed time would fail on a table that is idle for longer.

**Test.** `TestRestartLSNStaysBelowTheLastTwoCommits` in `server/node`.

**Cost.** On an idle feed `restart_lsn` falls ever further behind, so an alert must use `confirmed_flush_lsn`.
