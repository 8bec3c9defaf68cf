# Q13. CREATE DOMAIN and CREATE TYPE panicked on a name that found the new type

Status: fixed.

**How it showed.** `CREATE DOMAIN amount AS amount`, over a domain in another schema, and `CREATE TYPE tree AS (children
tree[])` ended the connection with an internal error.

**Cause.** The type was put in the catalog with no columns, and the names in its definition were looked up afterwards.

**Fix.** They are looked up first.

**Test.** `types_named_like_their_parts.sql` in `sql/sqltest`.

**Cost.** None.
