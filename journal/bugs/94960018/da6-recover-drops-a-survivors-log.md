# DA6, K10. `recover` dropped the rest of a survivor's log

**Status:** fixed, but for keys of which an older replica or leftover survives too.

**Who found it.** An independent test of the losses that the manual filed as limits.

**How it showed.** A replica was stalled at a merge, as its node already had a newer range among the merged keys. It still stored 50 commits as one of a majority. After `recover` none of them was left.

**Cause.** `passMerge` gave up every entry after the merge, so as not to write old rows over the newer range. That reason holds only for the keys of that range.

**Fix.** One function, `playLog`, now plays a log on any keys that its caller holds, through splits, merges and discards. `passMerge` uses it for the keys that the range keeps, and
`leaveMergedRows` for each stretch of merged keys that no range holds on the node, also beyond a newer range. A merge counts as committed if a prepare follows it, since no leader proposes one before.

**What is left.** If a survivor has an older replica of the merged keys, that one carries on with them. The same goes for an older leftover, if the merge left its rows in place and this node lacks them.
The log's later writes to those keys are then lost, as nothing joins two nodes' rows.
`TestAnOverrideKeepsALogsCommitBesideAnOlderLeftover` in `kv/replica` is expected to fail. It shows the case of the leftover. None shows that of the replica.

**Tests.** `TestAnOverrideKeepsAllThatFollowsAStalledMerge` compares 60 random logs with what applying them would give, and fails without the fix. One case of
`TestALeftoverKeepsTheRowsAndTheRecordsOfItsLog` demanded that a commit after a discard be dropped. It now demands that it is kept, and a new case that the rows before a discard go.

**Cost.** None outside `recover`, and the drop of a replica whose log has a merge or a discard.
