# O6. Rows were not sent if their transaction later detached, unpublished or dropped the table

Status: fixed.

**How it showed.** `BEGIN; INSERT INTO parent ...; ALTER TABLE parent DETACH PARTITION p; COMMIT` arrived without that
row, and with its other rows.

**Cause.** The decoder asked only the catalog from after the commit which tables were published.

**Fix.** A transaction that writes a table, and then drops, renames, publishes or unpublishes it, also writes a note
with the catalog as it was at those writes (`sql/catalog/feednote.go`). The feed goes by that. If the table is written
again once it is unpublished, the note also has the rows as they were when it left. A first fix only flagged the table,
and sent all its changes. That emptied a subscriber's copy after `UPDATE parent; DETACH PARTITION p; DELETE FROM p`, and
even after a mere `FOR UPDATE`.

**Test.** `TestRowsAreSentIfTheyWereWrittenBeforeTheirTableLeftThePublication` and
`TestOnlyWhatWasWrittenWhileATableWasPublishedIsSent` in `server/node`.

**Cost.** A schema change looks at each table once more. The note is one more row in the catalog's space, which earlier
binaries ignore. Two rare forms now fail at `COMMIT` with `0A000`: writing a table on both sides of a change that leaves
it partly published, or that publishes it again; and writing over 8 MiB to it, unpublishing it, and writing it again.
