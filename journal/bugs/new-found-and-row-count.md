# FOUND and ROW_COUNT differed from PostgreSQL's in some routines

Status: fixed.

**How it showed.** Random programs in PL/pgSQL were run on both systems, and 50 of 3,000 differed. A loop set FOUND even
if an error ended it, and a loop over a cursor set both in its body. An expression with a subquery, and a cursor's
arguments, left ROW_COUNT alone. Also, `r.id` failed with `42702` if the record came from a join and had two fields of
that name.

**Cause.** PostgreSQL's rules follow from how it runs each statement, and its manual gives only some.

**Fix.** They are followed. Of 3,000 fresh programs, only those differ in which PostgreSQL fails with `42804` because a
record has changed its type, or we refuse with `0A000`.

**Test.** `found_and_row_count.sql` and `repeated_field_names.sql` in `sqltest/testdata`.

**Cost.** None.
