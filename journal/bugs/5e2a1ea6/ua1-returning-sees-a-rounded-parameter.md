# UA1. An UPDATE's RETURNING sees a parameter that its SET has rounded

Status: fixed. An independent test of the late fixes of statements and locks found it, on one node with no fault.
It came with [the fix of TV5](tv5-domain-still-cuts-a-parameter.md). 5e2a1ea6 is right.

**Promise.** Results are PostgreSQL 15's.

**Steps.** Make a domain over `numeric(12,2)`, and a table with one row and a column `fee` of that domain. With `1.239` for a parameter of no declared type,
`UPDATE fees SET fee = $1 RETURNING fee - $1` gives `0.00`. PostgreSQL gives `0.001`. EXECUTE does the same, and a WITH that stores the result stores the wrong number.
Domains over `varchar(n)`, `timestamp(0)` and `interval minute` show it too. A column of the plain type is right.

**Cause** (read). The first use of a parameter decides its type. PostgreSQL analyses RETURNING before SET, so there it is a plain `numeric`. `update` in `sql/plan/write.go` binds SET first, and `inferDomain` takes that for the first use.

**Fix.** A use in an UPDATE's RETURNING counts as the first, also on a view with an INSTEAD OF trigger (`returningFirst` in `sql/plan/usertype.go`).
SET is still bound first and gives the base type, as the other order would refuse statements that work today, such as `SET n = $1 RETURNING $1`.

**Same mistake.** 21 statements were compared with PostgreSQL 15. Six UPDATEs differed. INSERT, ON CONFLICT, MERGE, DELETE, WITH and the clauses of SELECT were in its order.

**Test.** Those statements are in `parameters_of_domains.sql` in `sql/sqltest`, which fails without the fix.
