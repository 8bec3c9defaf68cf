# Two forms still find the wrong type when one type hides another

Status: open.

**How it showed.** With `search_path = app, pg_catalog` and a type `app.uuid`, `'uuid'::regtype` is the built-in type.
And in `CREATE DOMAIN amount AS amount CHECK (VALUE::amount < 10)`, over a domain of another schema, the cast finds the
new domain, so every value fails with `54001`. Attacks on the fixes of Q21 and Q13 found these.

**Cause.** `regtype` looks among the built-in types before it asks the catalog. A domain's constraints are added once
the domain is in the catalog.

**Fix.** None yet. `regtype` should ask the search path first, as a cast now does, and the constraints should be spelled
before the domain exists.

**Test.** `known/regtype_of_a_hidden_built_in.sql` and `known/domain_check_names_itself.sql` in `sql/sqltest/testdata`.

**Cost.** None.

**Known issue.** `regtype` finds a built-in type even if the search path puts one of yours with that name first. A
domain whose CHECK casts to the type that the domain hides rejects every value with `54001`.
