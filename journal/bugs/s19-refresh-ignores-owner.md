# S19. A superuser's REFRESH ignored the rights of the view's owner

Status: fixed.

**How it showed.** After REVOKE, the owner of a materialized view got the table's new rows with each refresh. Policies
on `current_user`, and the query's functions (a part of K13), saw the superuser.

**Cause.** The check was skipped for a superuser, and the query ran as whoever sent the statement.

**Fix.** The query is planned, checked and run as the view's owner.

**Test.** `TestARefreshHasTheRightsOfTheViewsOwner` in `sql/sqltest`.

**Cost.** None.
