# J1, J4, J6. Drivers relied on details of PostgreSQL that a node lacked

Status: fixed. Found by an independent test from the side of a payments engineer.

| | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| J1 | After ADD COLUMN, connections of JDBC, asyncpg and postgres.js failed a prepared statement until they were closed. | They prepare again only if the error names the routine `RevalidateCachedQuery`. It now does. | `TestADriverIsToldToPrepareAgainAfterAMigration`, and `clients/run.sh jdbc` |
| J4 | JDBC's CallableStatement failed with `42883`. | It sends a parameter of the type `void` for each output. A function's call now drops those, and a procedure's takes them for its outputs. | `TestAVoidParameterStandsForAnOutput`, and `clients/run.sh jdbc` |
| J6 | ADBC returned every value as raw bytes. | `pg_type` named no functions but for arrays. It now has PostgreSQL's names and OIDs. | `type_functions.sql` |

The Go tests and the script fail without the fixes. Of the real drivers, only JDBC has been run against them.

**Cost.** None.
