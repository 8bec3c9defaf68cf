# A row was sent for a publication that was made anew after it

Status: fixed.

**How it showed.** A fuzzer compared the feed with PostgreSQL's under changes of publications. `INSERT INTO t ...; DROP
PUBLICATION p; CREATE PUBLICATION p FOR TABLE t` in one transaction sent that row, though `t` was not published when it
was written.

**Cause.** The drop did not change how `t` was published, so it ended no stretch of [the note](o6-writes-before-ddl-are-not-sent.md).
The row then counted as written while the publication was missing.

**Fix.** Dropping or renaming a publication ends a stretch.

**Test.** `TestARowIsNotSentForAPublicationThatIsMadeAnewAfterIt` in `server/node`.

**Cost.** None.
