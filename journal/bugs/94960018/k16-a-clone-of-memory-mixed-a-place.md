# K16. A clone of a machine's memory could mix two histories in a place

Status: fixed for such clones. The last part argues the rest. A review of the known bugs pointed it out, from [the design](../../backups.md#one-history-to-a-place).

**How it showed.** In a test, a writer was copied with its process's name and its rows, as by a snapshot of a running machine. The original wrote on, and the copy was then given the place's next turn.

**Cause.** The copy counted on in the same row, so it reached the numbers of the lost history, in that place or by writing to another. And a writer that found the place's last turn under its own issuer did not ask the cluster about it.

**Fix** (`server/backup/receipt.go`, `turn.go`). A count goes on only for a request that brings a receipt of it, so it keeps to one place, and a copy that is refused there cannot run ahead. It rises by random steps, and its row keeps the last sixteen, so two histories
share a number once in a billion. The cluster judges every turn that is not the writer's own. A row for each receipt would be exact, but an archiver would leave some 2 MB a day for ever.

**Cost.** Each backup leaves a row or two of up to 200 bytes, and each turn after another writer's takes one more commit. The files have the same format, and 0.1.0 reads the new rows.

**Test.** `TestAPlaceTakesNothingFromACloneOfAMachinesMemory` in `server/backup`.

**What is left.**

- Two such clones that take a turn at the same moment, in a folder without hard links, compare only the higher of their signatures. Both may then go on.
- Copies that were made of running nodes at different moments can leave one range older than the one with the receipts. That cluster has half of some transactions, so its own state never was, and no backup of it can be right.
  It has more old disks than the guarantees allow. Only a comparison of every row with the parent would notice, and a full backup does not need to.
- Files from before receipts, which is before 0.1.0, say nothing of their history. The first backup after them compares every row.

In each of these a restore still compares the segments that overlap.
