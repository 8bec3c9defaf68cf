# TB4. The feed prints `regclass` values by the catalog from when its stream began

Status: fixed. Found by an independent test of the connectors, on one node and with no fault.

**How it showed.** Both sides have `audit (id int PRIMARY KEY, rel regclass)` and a table `entries`. PostgreSQL 15 subscribes to
`audit`. Once the stream runs, both sides rename `entries` to `old_entries`, and make a new `entries`. Then this runs here:

```sql
INSERT INTO audit VALUES (1, 'old_entries'), (2, 'entries');
```

At the subscriber the first row names the new `entries`, and the second has a bare OID. That came in 3 runs of 3. Both are
right if PostgreSQL publishes.

**Cause.** It was read in the code. `streamChanges` in `sql/replication.go` lends the stream its session's `Env`, whose names
come from the session's catalog. That does not move while the stream lasts. Each event has its own catalog, which is not used for values.

**Same mistake.** A `regtype` value of a newer type came as its OID too. By the code, so does such a column's type in `test_decoding`.

**Fix.** Both plugins print each change with the names of its own catalog.

**Cost.** None.

**Test.** `TestTheFeedNamesATableAsOfTheCommit` in `server/node` was seen to fail without the fix.
