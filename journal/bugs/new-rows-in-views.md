# A new column of a row type changed what a view read

Status: fixed.

**How it showed.** A view had `(SELECT c FROM unnest(rows))`, where `c` was a column of the outer query. After a column
`c` was added to the table of those rows, the view read that one. A row that a subquery took apart with `(f()).*` gained
the new column too.

**Cause.** A view is kept as text. A change to a table was checked against the view's own columns, and not against those
that it reads.

**Fix.** The change fails with `0A000` if the view would find any column in another relation, or more of them. The same
goes for a rename, and for a view that is replaced by one with more columns. A drop fails with `2BP01`, or cascades.

**Test.** `rows_in_views.sql` in `sqltest/testdata`.

**Cost.** None.
