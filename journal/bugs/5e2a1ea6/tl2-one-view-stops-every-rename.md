# TL2. One broken view fails every rename, and so every `restore --table`

Status: fixed. Found by an independent test of upgrades and the operator's tools.

**The promise.** [One table can be brought back](../../../docs/recovery.md#bring-one-table-back) while the cluster is in use. A role with no grant
delays others' schema changes only for seconds.

**To repeat it.** Break a view in one of these ways. `ALTER TABLE ... RENAME TO` of any other table in that database then fails with the view's
error, which does not name the view. So does `restore --table`, which ends with a rename.

| Way | In 5e2a1ea6 too |
| --- | --- |
| Under 5e2a1ea6, make a view with `row_to_json(t.*)` of `unnest(tags) t`, and upgrade. Since [the fix of PG1](pg1-star-of-a-scalar.md) it fails with `42883`. | No |
| Make a view with `pg_relation_size('by_id')`, and run `DROP INDEX by_id`. A role with no grant can do that with temporary objects, for as long as its session lasts. | Yes |
| Make a view with `'r'::regrole`, and drop the role. Or name a temporary table by `regclass`, and run `DISCARD TEMP`. Only the rename was tried. | Not tried |

The first two showed in every run, and both commands work without the view.

**Cause.** `followRenames` in `sql/ddl/text.go` respells every definition, and fails for one that did not bind before either.
`keepViews` and `sameMeaning` pass over such a one. Those drops also do not look for the views that depend on their objects.

**Fix.** A rename passes over a query or an expression that did not bind before it either. DROP INDEX and DROP ROLE still do
not look for constants of `regclass` or `regrole`, so such a view then fails with an error.

**Test.** `TestAViewThatNoLongerBindsStopsNoRename` fails without the fix.
