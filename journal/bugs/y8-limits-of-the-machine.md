# Y8, Y12, Y13. A node misjudged its machine

Status: fixed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Y8. With a limit of 1,024 open files, idle connections stalled all writes. | The limit on sessions went by memory alone, and the store assumed 10,000 files. | The store gets a quarter of `RLIMIT_NOFILE`, other uses up to 1,024, and sessions the rest. | `TestSessionsLeaveFilesForTheStore` |
| Y12. On virtiofs the disk looked 256 times its size. | Blocks were multiplied by `Bsize`, the best size for a transfer. | They are counted in `Frsize`. | `TestSpaceIsCountedInFragments` |
| Y13. A node did not start if its folder's parent had no fsync. | `EINVAL` was an error. | It is passed over for a folder, and never for a file. | `TestOnlyAFolderMayHaveNoFsync` |
| Under `MemoryHigh=` a node would be throttled. This was read, and not reproduced. | Only `memory.max` was read. | `memory.high` is a limit too. | `server/node/grouplimit_test.go` |
| Another user could make the witness folder first, and so keep a node from starting. This was read, too. | The default folder's owner and mode were not checked. | A node does not use such a folder. It warns, and counts each restart as a reboot. | `TestOnlyAPrivateFolderIsTrusted` |

**Cost.** A node with a low limit on open files takes fewer sessions (13,976 under a limit of 20,000), and its store reopens files more often.
