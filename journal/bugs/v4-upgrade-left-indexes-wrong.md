# V4. An upgrade left indexes on expressions wrong

Status: fixed.

**How it showed.** a1363c0 built a unique index on `regexp_replace`. After an upgrade, or a restore of its backup, a look-up missed
the row that a scan found, and a second row with the same value went in. Indexes on `NULLIF` and `SIMILAR TO` missed rows too.

**Cause.** Fixes had changed those results, and nothing recorded which build had stored one.

**Fix.** Each table's row in the catalog names [a version of expressions](../expression-versions.md). What another version stored is
marked when that row is read. The nodes rebuild indexes, compute generated columns again, and compare CHECKs and partitions with
their rows. Older tables and routines now heed collations as new ones do, and the code for their second meaning is gone.

**Test.** `sql/outdated_test.go`. `TestResultsChangeOnlyWithTheRevision` in `sql/builtin` fails if one of 718 overloads changes its
results on 40 calls. It does not see what the planner does by itself, such as `NULLIF`.

**Cost.** Once after an upgrade, queries do without the indexes that are rebuilt, and writes that need a unique one wait for it.
Schema changes wait for each rebuild. Folders have format 14 and backups format 9, so that no older build trusts such a table.
