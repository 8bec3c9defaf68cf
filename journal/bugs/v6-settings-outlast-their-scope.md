# V6, V10, V11. Settings outlasted their scope

Status: fixed.

**How it showed.** A plain SELECT read an old balance after `regionfast.as_of` or `regionfast.max_staleness` had ended: by
a routine's return, `ROLLBACK TO`, `RESET ALL` or another `SET` (V6). `SET LOCAL` of an idempotency key, sent alone by a
driver in autocommit mode, committed the key of a payment that was never made (V10). After `RESET ALL` in a routine, the
rest of the statement stored dates by the old time zone (V11).

**Cause.** Three things were derived from settings and then kept. A transaction takes one snapshot, under the settings of
that moment, and only a direct `SET` of `as_of` was compared with it. The end of a routine restored its settings by such a
`SET`, and dropped the refusal. The zone and the styles were copied into the session's environment in some of the places
that replace the settings, and not in all.

**Fix.** Each plan that reads a table is checked against the settings that hold when it runs (`checkSnapshotFits`), so it
does not matter how they came to change. It fails with `25001` if they do not allow the snapshot. A routine's own
`max_staleness` can only lower its caller's, so that case gives fresh rows and no error. A routine's settings end with no
check. Settings are replaced through `restoreSettings`.

A lone `SET LOCAL` of a key fails with `25P01` at its commit. That cannot be decided at the statement, since the rest of a
pipeline may still be on its way. A lone `SELECT set_config(..., true)` still commits the key: it is a transaction of its
own in PostgreSQL too, with no warning, and it is how a client makes a refusal final.

**Another member.** `RESET ALL` between `SET TRANSACTION SNAPSHOT` and the first query dropped the snapshot, and the
transaction read the present. The snapshot now belongs to the transaction.

**Two that a second reader found.** `SET LOCAL` of a key still used it up when other `SET`s came in the same message. Now no
transaction without `BEGIN` commits a key if it has only `SET`s. And a plain `SET` in a routine outlasted the routine's own setting
only if it changed the session's value, so a `RESET` under `SET LOCAL` was undone. The settings now list what each routine is to give
back, and a plain `SET` strikes its name out (`plain_set_in_a_routine.sql`).

**Test.** `sql/scopes_test.go`, and `settings_end_with_their_scope.sql` in `sql/sqltest`.

**Cost.** A transaction cannot read both the past and the present. It never could, but it used not to say so.

[A later attack](ruled-out/attacks-on-the-later-fixes.md) found that `SET CONSTRAINTS` beside a key still used it up.
That is fixed, and `TestALoneSetLocalUsesNoKey` has it.
