# W7: a dump left its extensions out, so PostgreSQL lost a table

Status: fixed.

**How it showed.** A table had the default `uuid_generate_v4()`. PostgreSQL refused the dump's CREATE TABLE, and so its rows.

**Cause.** The functions of `uuid-ossp` and `pgcrypto` are built in, so CREATE EXTENSION recorded nothing.

**Fix.** A database records its extensions, with their schemas and comments. DROP EXTENSION, SET SCHEMA and
`pg_available_extensions` work. Older folders have no record, and the functions still work without one. So `pg_extension`
also lists an extension while a definition calls one of its functions.

**Wrong guesses.** A row in `pg_extension` is not enough. A dump is loaded with an empty search path, so each definition
must say `public.uuid_generate_v4()`. And pg_dump skips an extension whose OID is below 16384.
`pg_stat_statements` was first recorded in `pg_catalog`, where its view is here, but PostgreSQL refuses to make it there.

**Test.** `extensions.sql` in `sqltest/testdata`.

**Cost.** Reading `pg_extension` searches the text of the definitions, for each extension that has no record.
