# A place could still mix two histories

Status: fixed, but for the limits in [the design](../backups.md#one-history-to-a-place).

**How it showed.** In both cases `restore --at latest` exited 0 with rows that the cluster did not have.

- An archiver was paused, and a clone of its cluster put a backup in the place. The archiver went on, and its segments were
  replayed on the clone's backup.
- 85308f66 had written an archive before and after its folder was put back. The new build read parts of both.

**Cause.** An archiver looked at the place's receipts only when its node had restarted. A restore took any one of the segments
that overlap.

**Fix.** At first the archiver also looked after any pause, and once a minute. [Turns](new-clones-race-for-a-place.md) have replaced that.
`restore` and `verify` compare the segments that overlap,
and refuse any moment from their first difference on. The error names the last moment that they share.

**Test.** `overlap_test.go` in `server/backup`.

**Cost.** A restore reads the
overlapping segments once more, which is all of them if two archivers write to one place.
