# O7. A rewrite sent deletions that named the wrong row, or no row

Status: fixed.

**How it showed.** Deleting a duplicate and adding a primary key sent `DELETE id=1`, although a row with that key
remained. Changing the type of a key sent a `DELETE` with no key.

**Cause.** Old rows were named by the table's new replica identity, and a value that did not suit the new type became
NULL.

**Fix.** If the identity's columns or their types change, and some old row would have to be named by them, the feed
sends a truncation and all the rows. If truncations are not published, it deletes each old row by the old definition. A
rewrite that keeps the text of every key, such as from `int` to `bigint`, is sent as before. A commit that changes the
identity without a rewrite deletes by the old one.

**Test.** `TestARewriteNeverNamesTheWrongRow` in `server/node`.

**Cost.** Such a rewrite sends the whole table.
