# A write through a view saw its table's rows with their old columns

Status: fixed.

**How it showed.** A view had `row_to_json(u)` or `u::text`, and a column of `u` was then added, dropped or renamed. SELECT
showed the new columns. RETURNING, and the WHERE of an UPDATE or a DELETE through the view, had the old ones. A database and
its loaded dump gave different answers.

**Cause.** A view knows its table's columns as they were. Only a read kept the present ones for a whole row.

**Fix.** A write keeps them too.

**Test.** The script `written_views_rows.sql`.

**Cost.** None.
