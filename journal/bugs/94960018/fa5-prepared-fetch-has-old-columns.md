# FA5. A prepared FETCH or EXECUTE names another query's columns

Status: fixed. An independent test of drivers found it, on one node with no fault.

**How it showed.** psycopg prepares a statement at its sixth run. After that, `FETCH ALL FROM report` showed the values of a later cursor of that name under the names
and types of the earlier one.

**Cause.** The columns were looked up once, at the Parse, while the rows came from whatever had the name at the Execute.

**Fix.** Each Bind looks them up again, as in PostgreSQL. That also serves a FETCH that was parsed before its cursor existed.

**Cost.** None is known.

**Test.** `TestAPreparedFetchOrExecuteIsDescribedByWhatHasItsNameNow` in `sql/session`.
