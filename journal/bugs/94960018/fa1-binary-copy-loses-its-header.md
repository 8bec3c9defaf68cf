# FA1: a binary COPY TO that started over had no header

**Who found it.** An independent test of clients and their protocol.

**How it showed.** `COPY (DELETE ... RETURNING *) TO STDOUT (FORMAT binary)` met another client's change, and succeeded. Its output lacked the 19 bytes of the header, so `COPY FROM` refused the only copy of those rows.

**Cause.** The header shares a message with the first row. When the statement started over, that message was taken back, and the header was not made again.

**Fix.** The header goes with the first row of each run, or with the trailer if the last run has no row. The count of progress starts again too.

**Cost.** None.

**Elsewhere.** The one other sink that keeps something between rows is `collect`, which already left out the rows of earlier runs.

**Test.** `TestABinaryCopyThatStartsOverHasOneHeader`.
