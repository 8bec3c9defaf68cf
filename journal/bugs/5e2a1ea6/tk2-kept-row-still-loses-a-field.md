# TK2. A `%ROWTYPE` variable still loses a replaced column

Status: fixed. Found by an independent test of clients, SQL and loads, on one node and with no fault. It came with
[the fix of PG3](pg2-rows-kept-their-old-columns.md), and [that of TH1](th1-kept-row-loses-a-replaced-column.md) misses it.

**Promise.** Routines give PostgreSQL's results.

**How it shows.** A DO block reads a row of `fee (id, amount, gross)` into `r fee%ROWTYPE`, and then does one of these.
5e2a1ea6 agrees with PostgreSQL 15 in each, and so does a variable that is declared as `record`.

| The block | Here | In PostgreSQL |
| --- | --- | --- |
| Drops and adds `amount`, runs `q := r`, and stores `q.amount * 100`. | It commits NULL. | It commits 2000. |
| Drops and adds `amount`, adds `unit`, runs `r.unit := 'cent'`, and stores `r.amount * 100`. | It commits NULL. | It fails with `42703`, and loses nothing. |
| Swaps the names of two columns, runs `SELECT 8, 9 INTO r.amount, r.gross`, and stores both. | The 8 is lost. | Both are stored. |

**Cause.** It was read in `sql/routine/kept.go`. `showTo` shows the row as it was given only to a statement that names a field.
`readyFor` forgets that row when a field that it lacks is assigned. The third case was not traced.

**Fix.** A copy of a variable keeps the columns that the row was read with. An assignment to a field goes by those columns
whenever one has lost its name, so a new column's field gets `42703`, as in PostgreSQL. The third case was a variable that
had not followed the catalog between two assignments of one statement.

**Test.** `fields_of_replaced_columns.sql` fails without the fix.
