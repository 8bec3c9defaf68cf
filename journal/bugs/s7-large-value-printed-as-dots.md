# S7. A large array or row inside a row was printed as `...`

Status: fixed.

**How it showed.** A composite column whose array held 18 MB was stored, but SELECT and COPY gave `(scan,...)` with no
error, so `pg_dump` silently lacked the data.

**Cause.** Each level of nested rows doubles its quotes, so printing needs a bound. The function that printed could not
fail, and put three dots for a nested field of over 16 MiB.

**Fix.** Whatever prints data (results, COPY, casts, `format`, `concat`, PL/pgSQL) now gets the whole text up to 64 MiB,
and `54000` beyond. The memory for escaping is counted. The change feed prints stored values whole, with no bound. Only
messages still shorten a value.

**Test.** `large_nested_values.sql` in `sql/sqltest`.

**Cost.** None.
