# Records of unlike fields were all shown as the first one's type

Status: fixed.

**How it showed.** `VALUES (ROW(true, NULL)), (ROW(true, date '2020-01-01'))` gave `(t,7305)`. So did UNION, CASE,
COALESCE, arrays of records, and a cast to `record[]`. It was found by mutating the statements of PostgreSQL's
regression suite.

**Cause.** A value does not know its type, only whether it is an integer, a string and so on. The branches took the
first one's fields, or none.

**Fix.** The common type takes each field from the branch that needs it (`types/unlike.go`). If no one type can show all
branches, as with a date beside a timestamp, the statement fails with `0A000`. Fields of other names are refused only
when they are made into JSON, or one of them is named, as in `r.x`.

**Test.** `unlike_records.sql` in `sqltest/testdata`.

**Cost.** Those rare mixtures are refused.
