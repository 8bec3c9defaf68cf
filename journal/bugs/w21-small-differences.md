# W21, W23 to W26. Five small differences from PostgreSQL

Status: fixed.

| | How it showed | Cause and fix | Test, in `sql/sqltest` |
| --- | --- | --- | --- |
| W21 | `HEADER MATCH` accepted an empty file. | The end of the data was passed on as such. It is now `22P04`. | `header_match_of_nothing.sql` |
| W23 | An empty array in nested records was printed as a record. Dates and booleans there were printed as numbers. | The recursive term of a query read its own rows under the first rows' type. That type now points to the final one (`Type.Provisional`). | `records_in_recursion.sql` |
| W24 | `VARIADIC ARRAY[a]` passed the array `a` as one argument. | The elements were spread before the check for a second dimension. It is now `0A000`. | `sql/variadic_test.go` |
| W25 | An upsert accepted a deferrable arbiter beside a plain one. | It was passed over. Arbiters after it are now not asked. | `deferrable_arbiters.sql` |
| W26 | `FOR UPDATE` returned a row that its statement had deleted or updated. | Staged writes are hidden from scans. A locking clause now skips their rows, also when it is folded into a look-up by key. | `locking_own_writes.sql` |

**Rejected, for W23.** Binding the recursive term again under the wider type has no end when a record holds its own
column. A type that contains itself would send every comparison of types into a loop.

**Cost.** None was measured. A locking clause looks each row up among its statement's writes.
