# S6. SESSION_USER in a statement about roles meant the current user

Status: fixed.

**How it showed.** A SECURITY DEFINER function that ran `ALTER ROLE SESSION_USER PASSWORD ...` gave its caller the
password of `admin`. GRANT and OWNER TO went astray in the same way.

**Cause.** Package `access` took every special name of a role for the current user.

**Fix.** The scope carries the session's role. A role may set only the password of the role that it is acting as, and
the session's role cannot be dropped.

**Test.** `definers.sql` in `sql/sqltest`.

**Cost.** None.
