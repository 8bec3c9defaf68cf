# A follower with a frozen disk kept in memory all that was written meanwhile

Status: fixed.

**How it showed.** Its memory grew by about as much as the cluster wrote, for as long as the disk was frozen.

**Cause.** A leader bounds what is on its way to a follower for one range, and the log's buffer has no bound of its own.
Nor had a shard's inbox one in bytes, while the shard waited for its rows to be flushed.

**Fix.** Once a sync or a shard's turn has taken two seconds, and 16 MiB wait behind it, further entries or messages are
dropped. The follower catches up afterwards, as one that was away does.

**Test.** `TestAFollowerWithAFrozenDiskStopsTakingEntries` and `TestAShardThatWaitsForItsDiskQueuesOnlySoMuch` in
`kv/replica` and `kv/replica/loop`.

**Cost.** None while disks answer within two seconds.
