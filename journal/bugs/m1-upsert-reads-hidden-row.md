# M1, Q12. An upsert read and changed rows that a policy or a view hides

Status: fixed.

**How it showed.** The WHERE of `ON CONFLICT DO UPDATE` was given another tenant's row. Through a view, an upsert took
over a row that the view leaves out.

**Cause.** The policies were tested after the statement's WHERE, and the views' conditions not at all.

**Fix.** The row that an upsert meets must first pass the policies for SELECT (`42501`) and every view's condition
(`55000`). PostgreSQL 15.18 has both holes, so those steps of the scripts are marked `differs`.

**Test.** `hidden_rows.sql` in `sql/sqltest`.

**Cost.** An upsert through a view that has a WHERE no longer commutes.
