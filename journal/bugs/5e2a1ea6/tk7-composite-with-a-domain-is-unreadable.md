# TK7. asyncpg cannot read a composite value that has a domain for a field

Status: fixed. Found by an independent test of clients, SQL and loads, on one node and with no fault. 5e2a1ea6 has it too.

**Promise.** The protocol and the results are PostgreSQL's.

**How it shows.** After `CREATE DOMAIN amount AS numeric; CREATE TYPE cash AS (value amount, currency text)`, asyncpg fails to read a column of such a type, with
`OutdatedSchemaCacheError`. It can write one.

**Cause.** The binary form names the field's base type, while `pg_attribute` names the domain. PostgreSQL 15 names the domain in both.

**Fix.** A composite type's binary form names the domain. That of an anonymous record still names the base type, since
drivers that read those today would not know the domain.

**Test.** `TestABinaryCompositeNamesTheTypesThatTheCatalogHas` fails without the fix.
