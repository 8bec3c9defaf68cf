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

**What is left.** Writers wait while the parts are applied, and for a minute if only the source falls silent. A backup still fails after two minutes.
Schema changes, scans of over 16 MiB of the parts outside READ ONLY, and sequences that they have restarted wait for the undoing.
`TestAWriterOfAnotherRowDoesNotWaitForASubscriptionsParts` is expected to fail.
