# SL10. A literal in a prepared statement followed a later time zone

Status: fixed. It was a lead of [an independent test of clients, SQL and loads](test-of-clients-sql-and-loads.md).

**How it showed.** A session prepared an INSERT of `'2024-01-02 00:00'` and `'01/02/2024'`, changed its `TimeZone` and `DateStyle`, and ran it. That stored another moment and another day
than PostgreSQL 15 does. So it was for a cursor that came to a literal after such a change, and for a statement that made the change itself.

**Cause.** All sessions share a plan, so it reads such literals as it runs. It went by the settings of that moment.

**Fix.** A prepared statement keeps the settings of its Parse, and takes the present ones after a change of one of its tables, as in PostgreSQL (`sql/notation.go`). Any other statement goes by those of its start.

**Test.** `literals_keep_their_zone.sql` in `sql/sqltest`, and `TestAStatementThatWasPreparedInAnotherZoneIsNotShipped` in `sql`. Both fail without the fix.
On a real node, twelve more forms gave PostgreSQL's answers, among them a large INSERT, a MERGE and a partitioned table.

**Cost.** Each statement makes a few more comparisons. One with such a literal is not shipped to the executor of hot rows while its session has other settings than at its Parse.

**What is left.** PostgreSQL also reads them again after an ANALYZE or a change of `search_path`. It keeps those of a PL/pgSQL statement from its first run in the session, and it keeps the
values of `'now'`, `'today'` and an enum's label. Here those are read at each run.
