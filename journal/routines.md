# Functions and triggers, over a transaction that has one version of each row

Status: in use. This entry dates from 4d9de96.

**Problem, and how we knew.** We wrote 430 statements as other people's ledgers, migrations and reports have them, and ran them beside PostgreSQL. Queries held up. Schemas did
not load: a trigger for `updated_at`, a deferred one that checks that entries balance, a `transfer()` function, a domain for amounts and the `DO` block around a `CREATE TYPE` each failed with `0A000`.

**What is hard.** A function's statements run in the middle of another. In PostgreSQL each row version has a command number, so the inner ones see the outer one's rows so far, and the
outer one never sees theirs. `kv.Txn` has one version of each row that it has written, and a statement stages its writes until it ends.

| Option (reasoned, not built, but for the last) | Why not |
| --- | --- |
| Versions by command number in `kv.Txn` | Every read of every transfer would pay, and commuting changes are made at the leaseholder, where there are no such versions. |
| Let each see what it happens to | Wrong answers: a running balance in a BEFORE trigger would miss the rows of its own INSERT. |
| Refuse any function that uses a table of its caller's | Refuses that trigger, and `SELECT transfer((SELECT id FROM accounts WHERE ...))`. |
| **Hand staged writes over when an inner statement needs them; read the outer rows first; refuse the rest when it happens** | Chosen. What is left is in docs/routines.md. |

The refusal is by what happens, and not by the plan: a table is marked when it is written behind a statement's back, and the statement fails only if it then reads on. A first draft on paper
refused at the write, which would have turned away the subquery above.

**Three traps.**
- A block with handlers rolls back to its start, and with that the outer statement's rows that were handed over inside it. So the outer one takes them back (`Context.Mark`). And a duplicate among
  those rows is the outer statement's error, which the handler must not catch.
- A transaction that arrives whole runs on guesses, which is what makes `SELECT transfer(...)` one round. But `LOOP UPDATE ...; EXIT WHEN NOT FOUND` never ends on the guess that the row is there,
  and a handler's rollback drops guesses that the commit should have checked. Both run the transaction again without guesses.
- A node may have an old body in its cache, and no range knows that the body matters. What a body uses is not known until it runs, so replacing one fenced every table of the database, until the catalog got [a lease](catalog-lease.md).

**Checked at random.** 34 shapes of statement, 14 function bodies and up to two triggers were combined at random and run beside PostgreSQL, comparing the answer and then every table. The 150 steps written by hand had passed, but
this found four faults: a filter outside a subquery was applied after its function had been called for every row; EXISTS called the functions in its select list; RETURNING was computed after all the rows were written; and a statement saw
what its own BEFORE STATEMENT trigger wrote. Since then 6,000 combinations differ only in the two ways that docs/routines.md names, and about a tenth are refused, mostly for writing the table that the caller is updating.

**Other choices.** The parser of PL/pgSQL is our own, of about 700 lines over PostgreSQL's scanner: the library's gives JSON with expressions as text and no scopes. A domain or a composite type is
a `catalog.Table` without rows, so its checks are made, renamed and shown by the code for tables, and a domain's `VALUE >= 0` is a bound under which additions commute.

**Cost to those who use none of it.** `BenchmarkTransfer` in `internal/sql` made 25 allocations of 1,490 bytes in all, before and after. Its time on the shared machine was too noisy to compare (8.5 to 14 µs).
