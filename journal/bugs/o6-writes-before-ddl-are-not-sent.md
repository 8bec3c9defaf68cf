# O6. Rows were not sent if their transaction later detached, unpublished or dropped the table

Status: fixed.

**How it showed.** `BEGIN; INSERT INTO parent ...; ALTER TABLE parent DETACH PARTITION p; COMMIT` arrived without that
row, and with its other rows.

**Cause.** The decoder asked only the catalog from after the commit which tables were published.

**Fix.** To send whatever is published before or after the commit would be wrong too: `DETACH PARTITION p; DELETE FROM
p` must not empty a subscriber's copy. So a statement that takes a table out of a feed leaves a note, if its transaction
has already written that table. The feed then sends the table's changes for that commit.

**Test.** `TestRowsAreSentIfTheyWereWrittenBeforeTheirTableLeftThePublication` in `server/node`.

**Cost.** A schema change looks at each table once more. The note is a deletion in the catalog's space, which earlier
binaries ignore.
