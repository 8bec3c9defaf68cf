# W1, W2: stored expressions called another function than their statement had chosen

Status: fixed.

**How it showed.** A view of `billing.fee(100)` called `public.fee(int)`, and so could a policy. A default, a CHECK, a
generated column or an index called an overload in the table's schema or in `public`, which its statement could not see.
A search for more found that:

- a body with BEGIN ATOMIC took built-in calls from the caller's search path;
- `pg_get_viewdef` and ALTER POLICY dropped a schema that was needed;
- CREATE OR REPLACE FUNCTION could take over calls by adding a default;
- ALTER COLUMN TYPE chose calls anew among the functions of the table's schema;
- a default of `app.nextval('s')` called the built-in function;
- a date in `ROW(...)`, in the literal of a table's row or under COLLATE followed the reader's DateStyle.

**Cause.** Definitions are text, which is bound again under another search path. A name lost its schema if that path
merely found the routine, though overload resolution might prefer another. Calls of built-in functions were not respelled
at all.

**Fix.** `plan/spellcall.go` runs overload resolution in the scope where the text will be read, and takes the shortest
spelling that chooses the same function: the bare name, the name with its schema, or that with casts. A new view and a
body with BEGIN ATOMIC are read with no search path, and no definition sees the reader's temporary schema. A later
overload respells the definitions that it would have changed, where it used to be refused. A drop with CASCADE takes the
definitions that named the function, though another overload would fit. [The design](../stored-names.md) has the options.

A definition that 85308f66 stored keeps the meaning that it had there. The schema that it lost cannot be known.

**Test.** `calls_keep_their_function.sql` in `sqltest/testdata`. Also, 150 random scripts of overloads, search paths, renames
and drops were compared with PostgreSQL. In 18 it refused a generated column that we accept. The other 132 agreed throughout.

**Cost.** None when a statement runs. A schema change resolves each stored call up to three times.
