# Who may take the last of a disk

**The problem.** A node looked at its free space four times a second, and refused new rows below a reserve. All other work took
what it liked: deletions, merges, the collector, and copies of the log. Any of them could take the last byte. After that no flush or
sync succeeded, so not even a DROP could free anything. [DK1](bugs/5e2a1ea6/dk1-full-disk-copies-its-log.md) and
[DK2](bugs/5e2a1ea6/dk2-delete-spends-the-reserve.md) showed it with plain use.

## Keeping room

| Option | What came of it |
| --- | --- |
| A larger reserve | It only puts the end off. DK2 spent a reserve of 1 GiB. |
| Refuse deletions below half of the reserve, by the last measurement | One transaction, or a quarter of a second of them, can be larger than that half. It also refuses the deletion of one row while megabytes are free. |
| Let a DROP overtake the arenas that do not fit | It breaks the rule that a crash leaves a prefix of the batches, on which every saved state relies. |
| A ledger from which work claims its bytes, with a floor for each kind | Chosen. The first three were reasoned about, and not built. |

The ledger (`disk/room`) starts from each measurement, less what the log's buffer and the arenas have yet to write. A transaction
claims twice its size, for the log and for its versions. The floors fall in the order in which a deletion frees its room, so that
deletions cannot starve the collector, nor the collector the merge that drops its removals.

At first any small deletion was taken down to the last 8 MiB. A client that deleted 200 rows at a time got there. DROP still worked, but the
collector had no room, and nothing came back in eight minutes. So below half of the reserve a leaseholder now takes only 4 MiB of those.

A leaseholder knows only its own ledger. Of its followers it knows two conditions, `disk full` and `reserve spent`, a moment late.

## Coming back from no room at all

Folders that 5e2a1ea6 had stopped had from 0 to 60 KiB free. Their logs were the only place with anything to spare, but a segment
could go only whole, and only after a sync.

| Option | What came of it |
| --- | --- |
| A record that tells replay to skip a stretch | It is a new format, and overwriting in place would use an encrypted file's key stream twice. |
| Leave out the dead records during replay | Replay needs them for the terms and the trees, unless a checkpoint follows. |
| Write a checkpoint, and then punch holes before it | Chosen. It needs one block for about 40 ranges, and changes no format. |

That gave 62 MiB in DK1's folder and 28 MiB in DK2's. It would not have been enough for DK1 by itself. No checkpoint of its
rows had ended, so a restart applies 146 MB of log again. While room is short, the store therefore looks each version up, and leaves
out those that it has. That is done at the commit of a batch and not at its flush, because an import writes some versions again on purpose.

## What is left

- A schema change that alters a table is never refused, since a range cannot tell it from a TRUNCATE. Enough of them can take the last 4 MiB.
  New objects are judged by the leaseholder's disk alone.
- If another program takes all the room, and more than the ballast is still in memory, nothing can be flushed until some is given back.
- A file system that cannot punch holes gives nothing back at a start, and nor does a log whose records are all needed.
  Such a node needs some room from its operator.
