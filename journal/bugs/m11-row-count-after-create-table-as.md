# M11. ROW_COUNT was 0 after CREATE TABLE AS

Status: fixed.

**How it showed.** `IF n = 0 THEN RETURN` skipped a batch that had rows.

**Cause.** A statement that is not a query returned no count.

**Fix.** It returns the count that its tag has.

**Test.** `sqltest/testdata/enough_rows.sql`.

**Cost.** None.
