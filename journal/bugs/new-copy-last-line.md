# COPY misread a last line that had no newline

Status: fixed.

**How it showed.** In CSV, a last row of `\.` with no newline was dropped, where PostgreSQL loads it. In text, a last
backslash was kept, where PostgreSQL drops it. A NULL string with a quote in it was accepted. Random input found them.

**Cause.** The end of the stream was taken for the end of a line.

**Fix.** Each is as in PostgreSQL.

**Test.** `copy_ends_of_data.sql`.

**Cost.** None.
