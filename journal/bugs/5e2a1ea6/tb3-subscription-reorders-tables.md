# TB3. A subscription writes a row before the one that its CHECK looks for

Status: fixed. Found by an independent test of the connectors, on one node and with no fault.

**How it showed.** Both sides have this schema, and PostgreSQL 15 has the currency `USD`:

```sql
CREATE TABLE currencies (code text PRIMARY KEY);
CREATE FUNCTION known(c text) RETURNS bool STABLE LANGUAGE sql
  AS 'SELECT EXISTS (SELECT FROM public.currencies WHERE code = c)';
CREATE TABLE payments (id int PRIMARY KEY, currency text CHECK (known(currency)));
```

After the first copy, one transaction there inserts a payment in `USD`, the currency `EUR`, and a payment in `EUR`. The
subscription fails with `23514` at every try, in 3 runs of 3. A PostgreSQL subscriber applies it, although PostgreSQL's manual
advises against such a CHECK.

**Cause.** It was read in the code. `sql/subscription/merge.go` gathers the changes by table, and holds that their order does
not matter since no trigger fires. But checks and generated columns still run, and may read other tables.

**Same mistake.** A generated column whose function looks up another table was stored as NULL, with no error. That was seen once.

**Fix.** A table with a generated column or a default that calls a routine keeps its place among the changes of others. One whose CHECK calls a routine does so once a commit has failed: see `merger.keepsOrder`.

**Cost.** Changes that alternate between such a table and another take a statement each.

**Test.** `TestASubscriptionKeepsTheOrderThatACheckNeeds` in `sql/subscription` was seen to fail without the fix.
