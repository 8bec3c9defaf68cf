# A writer that locked a row could commit a lower id behind one that shared it

Status: fixed.

**How it showed.** In the simulator, one transaction locked a row speculatively and drew an id. Another took that row
`FOR SHARE`, drew the next id and committed, and then the first committed too. A reader that had taken the row `FOR UPDATE` in
between would have missed the lower id. The same came about if the first had a real lock, and lost it in a failover.

**Cause.** Such a writer is kept in order only by its [place key](new-ids-under-a-lock-without-a-write.md), and sharers wrote none.

**Fix.** Between a sharer's last draw and its commit, the row's place key is now written (`kv/txn/share.go`). If the sharers'
own commits wrote it, they would take turns. So a transaction apart does, and a sharer that finds another's write from after its
own draw needs none. `FOR SHARE` now also waits for a speculative locker that is committing, whose write must not count as one.

The lockers could instead have checked a span with a key for each sharer. That was not built, as every payment would have paid for it.

**Test.** `TestASpeculativeLockerDoesNotCommitBehindASharer` and the tests beside it in `sim/share_test.go`, with a planted bug.

**Cost.** A transaction that draws under `CACHE 1` after `FOR SHARE` takes one more round to commit. With 50 clients in five
regions, in one run of 10 s each, interactive ones on eight rows made 96 commits a second against 125, and whole ones on one row
98 against 130. No other transaction pays.
