# Row security, SET ROLE and materialized views

**A policy is a view that nobody can name,** `SELECT <USING>, <WITH CHECK> FROM t`. Keeping its conditions as text on the
table, as a CHECK is kept, would have been shorter. But a policy may have subqueries, and their names would then be looked
up for each reader, who could put a temporary table or a WITH query in the place of the one that says who may see what. A
view's names are fixed when it is made, and DROP and ALTER already know what a view rests on. The price: a policy's text
has no place for an alias of its own table, so renaming what it spells out is refused.

**A plan that policies could touch is for one role.** Deciding at run time which policies apply would keep one plan for
all, but would hide their conditions from the choice of index. Plans of tables without row security are shared as before,
and pay one comparison.

**The policies stand behind the barrier of `security_barrier` views,** so a reader's function or division sees no hidden
row. An update behind a barrier does not commute, because its amounts would be computed before its conditions. That makes
policies the wrong tool for the role that posts transfers to hot accounts, and docs/clients.md says so.

**One rule, checked on every plan.** At first a write's policies and its own conditions were joined in a CASE, which the
optimizer does not take apart. But it put a read-ahead below that CASE, and locked rows as it read them. Now reads and writes
alike have a Barrier node, and `checkBarriers` refuses a finished plan in which anything that could leak has moved below one.

**SET ROLE is only a setting.** The role is looked up, and the membership checked, each time that it is needed. So there is
no second copy to keep right through ROLLBACK, savepoints, reruns and shipping to a group's executor, and a revoked
membership ends at once. PostgreSQL lets such a session go on.

**A superuser under SET ROLE may change the schema, and a role that logs in by itself still may not.** Migration tools
need the first. The second would let any role hold the catalog's lock against its own REVOKE, or leave a function for an
online build to run as `admin`.

**A materialized view is a stored table with a view's definition,** and REFRESH is a change of the schema that gives it new
keys. A refresh that is a whole transaction reads in another one. Otherwise it would be a serializable transaction that
reads all of a busy table and writes, which cannot commit. What it stores is a snapshot from during the statement.

`policies.sql` and `materialized.sql` hold PostgreSQL 15's answers, and `clients/run.sh dump_order` takes both through
pg_dump. On five regions, 150 contended updates under policies and `SET ROLE` were shipped in groups, each with its own
role, and all came out right. That was by hand, once.
