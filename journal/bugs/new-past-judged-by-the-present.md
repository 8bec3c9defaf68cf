# A policy or a view judged old rows by today's date and rights

Status: fixed.

**How it showed.** A policy hid rows until their embargo ended, with `USING (published_at < now())`. A row was withdrawn
before that. Once its time had passed, a role read it with `regionfast.as_of`, though it could never have seen it. A view
with `pg_has_role` did the same after a new membership, and so did `has_table_privilege`, `pg_roles` and a sequence.

**Cause.** [The check against the rights of the time](new-grant-reaches-into-the-past.md) compared grants, policies and
views. But a condition that is unchanged can still ask for the clock or the catalog, and those are the present's.

**Fix.** The planner notes where a policy, a routine that a policy calls, or a view that reads as its owner asks for
anything but its rows and the session's role and settings (`plan/present.go`). A role that depends on such a policy or
view is refused the past, with `42501`.

`jsonb_populate_record` and its relatives count too, as they can turn the text `now` into a time.

**Test.** `TestOldRowsAreNotJudgedByThePresent` in `sql/sqltest`.

**Cost.** Such a role cannot use `regionfast.as_of` or `SET TRANSACTION SNAPSHOT` there, even if the answer would be harmless.
