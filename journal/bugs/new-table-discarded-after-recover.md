# A table that `recover` had brought back could be emptied hours later

Status: fixed.

**How it showed.** Found by reading. While a slot or an archive holds history, `DROP TABLE`, `TRUNCATE` and a rewrite
leave a note to discard the old keys later. If an unsafe recovery lost the change and kept the note, the table was in
use again, and then lost all its rows, those committed since the recovery too.

**Cause.** The notes and the catalog can be in different ranges.

**Fix.** The mending of the catalog removes the notes of keys that are in use, also those of a table group's stranded
rows. No note is acted on before that, and a node stops trying to discard once it has heard of a recovery.

**Test.** `TestATableThatComesBackIsNotDiscardedLater` and `TestATableThatComesBackIntoItsGroupKeepsItsRows` in `sql`.

**Cost.** The rows of a table that was dropped just before a recovery may go on taking space.
