# PG1. `alias.*` of a function that returns a scalar was a row

Status: fixed. Found by an independent run of PostgreSQL's own test suites.

**How it showed.** With `unnest(tags) AS tag`, `count(tag.*)` counted NULLs, and `jsonb_agg(tag.*)` gave objects.

**Cause.** Only the bare name was tested for being a scalar.

**Fix.** `rowOf` does that for both spellings.

**Test.** `star_of_a_scalar.sql`, which fails without the fix.

**Cost.** None.
