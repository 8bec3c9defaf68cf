# Commits, locks, collection and the log's files: suspicions that were ruled out

These were settled by reading the code, and not by new tests. The same reading found
[one bug](../new-lock-from-beyond-the-lease.md).

| Suspicion | Why it does not hold |
| --- | --- |
| A deposed leaseholder gives other answers from beyond its lease. | A get, a scan, a recheck and a turn are as of a timestamp that the lease covers. A peek, and a row that a refusal shows, are validated by value. |
| A recovery aborts a commit that some range has forgotten. | A commit is forgotten only once every range has applied it, and a recovery's abort counts only through the log. |
| After a merge, a record seems not to cover its keys, and a commit is aborted. | A range does not take in a neighbour that has a record, or the outcome of one of its own. |
| A late copy of a prepare commits an attempt that was refused. | If there may be two copies the refusal is logged. Dropping it raises the threshold, which splits and merges keep. |
| A group commits a member without a write that it has scanned. | Members are held back, and divided, by their spans as well as their rows. |
| A shipped transaction runs again after an unknown outcome. | Only the executor's own reply sends it back. The cause of `ErrAmbiguous` is kept as text, so no rule for retries matches it. |
| A scan or a recheck in slices misses collection, a split or a new leader. | Each slice passes all the checks again, and the GC threshold is read after the rows. |
| Collection drops a deletion while a snapshot or a merge brings what it hides. | The two exclude each other, and a row that has come in part is left alone. |
| A holder extends a catalog lease across a change that it was not told of. | It must first write its row, and a reading from after its lease's end reloads everything. |
| A checkpoint of the log frees a segment that a relocation still needs. | The old summary pins it until the new one is written, and only durable summaries free segments. |

Collection against a replay of the log was left open by that reading. It was [a bug](../new-row-applied-amid-collection.md), though only
if the replay falls within one step of a pass. Before or after one, the deletion is applied again behind what it hides.

A second reading found [two gaps in the fix](../new-lock-from-beyond-the-lease.md) of the first bug, and ruled these out, again without new tests.

| Suspicion | Why it does not hold |
| --- | --- |
| A deposed leaseholder refuses a prepare on a row from beyond its lease. | It judges none unless the lease covers a timestamp above every commit that it has heard of. |
| A turn, or a change that has found no room, goes on at a later timestamp that nobody checks. | Each is served again from the start, where the lease is asked. |
| A closed timestamp outlives a transfer, a split or a merge. | A paused range is named as not closing, the next leaseholder writes above the present, and a freeze carries the closed timestamp. |
| A change feed or a backup is told that a time is resolved too early. | A leaseholder must cover it, and a follower must have it closed. Neither may have an older record, and the GC threshold is read second. |
| An early recheck moves the snapshot over a row that a lock has just shown to be new. | It counts only if it is at or above every such row, and then it has seen the change. |
| A recall, or a row that the executor remembers, makes a group commit on a wrong row. | The group's prepare checks each row by value, wherever it came from. A recall's locks only keep others away. |
| A member of a group commits twice. | It leaves the open batch under the same mutex as it is told to run again, and a writer never runs again after an unknown outcome. |
| A node with three seats keeps its exact time after one has moved. | Three seats must store the move, so one of its own does, and it has left the seat by then. |
| Two counters of one seat are taken for one. | A new time server is silent for longer than a reply counts, and a new clock epoch drops all views. |
| A crash leaves a data folder with a torn identity, or passes old data off as a new node's. | The file is renamed into place and has a checksum, and a node's folder with no identity is refused. |
