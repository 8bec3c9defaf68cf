# K9. A domain's CHECK was silently dropped

Status: fixed.

**How it showed.** -5 passed `CHECK (VALUE > 0)` in a column made by CREATE TABLE AS, as a parameter of `PREPARE
debit(amount)`, and in `json_populate_record`.

**Cause.** A value had only its base type.

**Fix.** The planner carries the domain of a column, a cast or a routine's result through subqueries, views, unions,
CASE and COALESCE, and CREATE TABLE AS keeps it. EXECUTE and Bind check the parameters that were declared with one.

A cast to a table's row type checks its domains too, and so does `json_populate_recordset` in FROM. So does a
record that is populated from a table's row. [Other rows](new-domains-of-rows-and-parameters.md) are still open.

**Test.** `sqltest/testdata/kept_domains.sql` and `populated_rows.sql`.

**Cost.** None.
