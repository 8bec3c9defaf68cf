# An index that calls a routine stores what the routine returned

**Problem, and how we knew.** To delete a row's entries we computed them again. A routine that is only declared IMMUTABLE
can give another result to another role or under other settings. So a cascade left entries behind, and a later DELETE removed a wrong row
([UD3](bugs/5e2a1ea6/ud3-cascade-and-a-helper.md)). A rebuild after an upgrade or `recover` let duplicates in
([N11](bugs/5e2a1ea6/n11-rebuild-lacks-a-writers-zone.md)). And a superuser's DELETE ran an owner's code
([OL12](bugs/5e2a1ea6/ol12-delete-runs-an-indexs-code.md)). Each of UB1, UB3, UD1, TE1, TE3 and TZ1 was a wrong guess at whose
rights or settings that second call should have. PostgreSQL makes no second call, since its entries point at versions of rows.

**The rule.** A row's entries are computed when the values that the index uses are written, and the result is stored as the row's *entry record*.
Whatever removes, moves or repairs the entries reads that.

## Where the result is stored

| Option | For | Against |
| --- | --- | --- |
| A hidden field of the row (not built) | A DELETE needs no further read. `recover` cannot part a row from it. | A build must write every row. It then conflicts with payments and waits for their locks, and the change feed must tell its writes from users' own. DROP INDEX leaves the bytes in the rows. Every route of a build, a load or a pending element would have to write rows. |
| A second index number (not built) | The entries' keys stay alone in their span. | All that moves, loads, empties, backs up or discards an index must know of both numbers. |
| **Keys in the index's own span, after the byte `0xff`** | Chosen. Rows are untouched, so `SELECT *`, the catalogs, dumps and the feed cannot show it. A copy of the index has records of its own, so one can be built beside the old index under other rules. | Removing entries takes a trip for the records. Readers of entries must stop at `EntrySpan`. |

A statement queues its changes and reads all their records in one trip, after it has the rows' locks. An UPDATE that changes neither the
index's inputs nor the row's key now does nothing for the index, where it made two calls. An upsert whose arbiter is such an index makes
that trip for each row whose inputs it changes, since the next row's conflict depends on it.

These are single runs on one node of a busy machine, with 400,000 rows and a unique index on a PL/pgSQL function. They show only the order of the cost.

| Statement | cb830dda | With records |
| --- | --- | --- |
| INSERT of all rows | 2.3 s | 3.9 s |
| REINDEX | 1.4 s | 3.2 s |
| UPDATE of another column in 100,000 rows | 1.6 s | 0.5 s |
| UPDATE of the indexed column in 50,000 rows | 1.3 s | 1.9 s |
| DELETE of 300,000 rows | 6.4 s | 7.8 s |

Indexes of built-in functions have no records, and their tables pay nothing. Those functions are immutable within a [version of expressions](expression-versions.md).

## Building beside writers

A backfill relies on this: a writer that moves an entry always writes the old key, even if nothing is there. Without a record, a writer does not know the old key.
But it does know the record's key. So the build has two passes with that same rule, from rows to records and then from records to entries.
We did not write both at once, since blocks are sorted by key, and an entry and its record are then in different transactions.

## Rewrites

A large load into a table that has rows copies those rows, and so do a new primary key and a change of placement. We had overlooked that at first, and the
run of the scripts at the least thresholds showed it: a plain INSERT computed the old rows' entries again, as the owner. A rewrite that changes no column now takes the records along,
at one scan for each page of rows. One that changes a column computes the entries anew, as PostgreSQL's does.

## Repairs

After `recover`, a record may be older or newer than its row. So it holds a digest of the row's inputs. A rebuild takes over each record whose digest fits, and calls nothing.
Only for a row whose record was lost does it call the routine, as the table's owner under the settings of the index's maker. Nothing else is left of that entry.

An upgrade that changes expressions has two demands which contradict each other. If our own function changed, the entry must be renewed
([V4](bugs/v4-upgrade-left-indexes-wrong.md), TZ2, UB5). If the writer had other settings, it must be kept (N11). An entry that differs does not say which.

| Option | Why not |
| --- | --- |
| Always keep, as PostgreSQL does | A correctly declared function would miss rows after our change, to spare a falsely declared one. |
| Always renew | That is N11. |
| Renew unless the routines call something STABLE | `jsonb_agg` and `json_populate_record` are STABLE, and are in the forms that we changed. |
| **Renew a row's entry only if the new result cannot depend on the session** | Chosen. |

For a row whose entry differs, the rebuild computes it twice more, in the zones +14 and -12 and with other styles. It also notes whether the code asks about
its session, reads a table with row security, or uses a routine or a table whose name is in two schemas. If any of that shows, or if the call fails, the record stays and the log says so.
This is evidence and no proof: a routine that compares its zone's offset with one particular value would pass for impartial. A routine that both depends on its session and has a changed form keeps its old entries until a REINDEX, as in PostgreSQL.

## Indexes of earlier releases

They get their records from their entries, in place, and no routine is called. Queries and inserts use the index meanwhile. Writes that would remove an entry wait, which keeps the unrecorded entries still.
To mark them stale instead would have stopped inserts into every unique one. An entry with no row, two entries for one row or a missing one make the index stale, so what UD3 left behind is mended too.
A table that a subscription withholds gets its records only after its release, since its entries may be undone. No subscription withholds a table that is waiting for them.

## What went

The confinement of second calls in cascades, the waiver of EXECUTE for them, and the trial of 18 time styles against 1,000 rows. A domain's check is no longer run again for a value that an UPDATE leaves alone.

## Tests

`TestAnIndexHasTheEntriesThatItsRowsWritersComputed` runs random writes under three roles and two settings, with builds, recoveries and upgrades between them. After each it compares the stored entries with those that each row's writer computes.
Statements that must call nothing run under a setting that makes the routine fail. `sqltest/testdata/falsely_immutable_indexes.sql` has PostgreSQL's answers.

**A difference that stays.** PostgreSQL computes all of a row's entries again when an UPDATE changes any indexed column, or finds no room in the page. We keep the entries whose inputs are unchanged.
