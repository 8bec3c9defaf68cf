# Two forms found the wrong type when one type hides another

Status: fixed.

**How it showed.** With `search_path = app, pg_catalog` and a type `app.uuid`, `'uuid'::regtype` was the built-in type.
And in `CREATE DOMAIN amount AS amount CHECK (VALUE::amount < 10)`, over a domain of another schema, the cast found the
new domain, so every value failed with `54001`. Attacks on the fixes of Q21 and Q13 found these.

**Cause.** `regtype` looked among the built-in types before it asked the catalog. A domain's constraints are added once
the domain is in the catalog.

**Fix.** `regtype` asks the search path first, as a cast does. A domain's own name in its constraints gets its schema
before the domain exists.

**Test.** `regtype_of_a_hidden_built_in.sql` and `domain_check_names_itself.sql` in `sql/sqltest/testdata`.

**Cost.** None.
