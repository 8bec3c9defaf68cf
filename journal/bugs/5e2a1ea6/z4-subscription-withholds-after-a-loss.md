# Z4, KB43. A subscription's tables stayed closed until its parts were applied or undone

**Found by** an independent stress test. The manual admitted KB43, that all statements wait while the parts are applied.

**How it showed.** A subscription was applying 200,000 rows of 2 KB in parts. After 8 s its region and its source were
stopped. The table took no write for 19.6 and 22.7 s, and for 39.4 s on three cores. After 20 s of narrow rows, it took none for 59.2 s.

**Cause.** The next worker undid the parts 2 MiB at a time, and released the tables only at the end.

**Fix** (`sql/subscription/shield.go`, `revert.go`).

- While parts are applied, a query reads those tables' keys as they were before the first part, and all other keys at its own snapshot.
- The next worker first marks the parts as given up, which opens the tables. A transaction undoes each key before it uses it, and the worker does the rest.
- So a snapshot can now be taken amid the parts. A slot therefore neither starts there nor is advanced there, as it would get only the later ones.
- `nextval` did not wait for a sequence that the parts had restarted, and could give an id that came back with the old rows. It waits now.

| Option | Why not |
| --- | --- |
| Undo in parallel | The time would still grow with the transaction. |
| Apply it to a copy of the tables | Each such transaction would cost the size of its tables. |
| Hide the parts' versions in the storage engine | Reads, collection, snapshots, backups and the archive would all have to know. |

**Tests.** `TestAWithheldTableAnswersAsIfItHadNoParts` in `sql` compares random statements with a twin that has no parts, and was seen to fail without the fix.
The stress test's table took a write after 7.4 s on the same three cores.

In a harder test, the parts had changed all 30,000 accounts and their unique names, and eight clients in four regions paid among those, half of them on four rows.
Five nodes shared three cores. In three runs no payment failed, and the balances, the indexes and the feed were exact. The first payment ended 8.4, 9.9 and 10.2 s after the loss.
But those that had waited for it ended after up to 15 s, presumably as each had several keys to undo. Later ones took 0.9 s at the median. The undoing took 172, 117 and 119 s.
Before the third run the worker was made to take fewer keys at once after a conflict, which gained nothing at that load.

**Cost.** Until the parts are undone, each access to those tables takes one more trip, and the first use of a key a commit. Hot rows do not commit in groups there.

**Two waits for a timeout.** The next worker waited 5 s for the dead one's claim to lapse. It now takes over after 2 s if that node is not live. No safety rests on the claim.
We repeated the harder test on eight shared cores, with the builds taking turns. All eight clients were already waiting when the region was lost.

| Seconds after the loss, in two runs each | Before | After |
| --- | --- | --- |
| The tables open | 5.8, 7.1 | 4.5, 4.7 |
| The first waiting payment ends | 8.0, 9.1 | 7.1, 6.2 |
| The last waiting payment ends | 9.8, 11.7 | 9.4, 8.7 |

A later payment took 0.6 to 3.8 s in both builds, and most if its keys had yet to be undone. So the margin to 10 s is small.

And if only the source fell silent, as when its region is lost, the tables stayed closed for the stream's timeout of a minute. After a second of silence amid the parts, the worker now
opens another connection, and gives the parts up if the source does not answer that within 3 s. A shorter timeout for the stream would not do: a source that is decoding a long
run of unpublished changes is silent too, and that transaction would be undone and tried again for ever. `TestTablesOpenWhenTheSourceFallsSilentAmidThePartsOfATransaction` cuts that link.

**What is left.** Writers wait while the parts are applied. A backup still fails after two minutes.
Schema changes, scans of over 16 MiB of the parts outside READ ONLY, and sequences that they have restarted wait for the undoing.
`TestAWriterOfAnotherRowDoesNotWaitForASubscriptionsParts` is expected to fail.
