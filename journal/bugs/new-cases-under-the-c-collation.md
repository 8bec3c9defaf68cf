# Letters beyond ASCII have cases even under COLLATE "C"

Status: partly fixed.

**How it showed.** `lower('É' COLLATE "C")` gave `é`, where PostgreSQL leaves `É`. `SHOW lc_ctype` said `C`, although
`pg_database` and the functions go by `C.UTF-8`.

**Cause.** There is one collation. "C" was accepted as a name for it because the two sort alike, and then forgotten.

**Fix.** In a query, `lower`, `upper`, `initcap`, ILIKE and `~*` fail with `0A000` if an argument is written with
`COLLATE "C"` and such a letter comes. The setting is mended.

The rest was designed and not built. The catalog would have to keep a collation for each column, domain and database,
and the planner to carry it through expressions, views and routines. An index that already holds
`lower(x COLLATE "C")` would then no longer match its rows. Refusing the clause would stop the schemas that use it only
for its order.

**Test.** `cases_under_c.sql` in `sqltest/testdata`; `known/cases_under_c.sql` shows what is left.

**Cost.** None.

**Known issue.** `COLLATE "C"` on a column or inside a definition, and `LC_CTYPE 'C'`, are accepted and change nothing.
So `lower`, `upper`, ILIKE and regular expressions take `É` and `é` for one letter there, and PostgreSQL does not.
