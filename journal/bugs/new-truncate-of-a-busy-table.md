# TRUNCATE of a small, busy table lost every run

Status: fixed.

**How it showed.** Beside one inserting client in each region, TRUNCATE failed with `40001` three times of three, after 2 to 9 s.
That was with `uuid` keys, and with a `bigserial` alike.

**Cause.** A small table is emptied in place, to keep its splits and homes. Each insert conflicts with the scan for its keys.

**Fix.** After two lost runs the table gets new keys, as a large one does. That reads no rows (`sql/ddl/table.go`).
The same statements then succeeded in 0.4 to 1.9 s.

**Test.** `TestATruncateFinishesBesideSteadyInserts` in `sql`.

**Cost.** Such a table loses its splits and homes. A transaction that is sent one statement at a time is not run again by the
server, so it can still get `40001`.

**Wrong guesses.** We blamed exact commits, since 09ce9c72 passed our first load. Its slower ids only left longer pauses, and it
fails beside steady inserts too.
