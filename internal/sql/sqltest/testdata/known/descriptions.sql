# What the catalog and pg_typeof say of a definition may differ from PostgreSQL's. docs/sql.md lists the ways.
CREATE TABLE accounts (state varchar(9) CHECK (state <> 'x'))
	CREATE TABLE
SELECT pg_get_constraintdef(oid), (SELECT pg_typeof(a) FROM accounts a RIGHT JOIN (SELECT) one ON true) FROM pg_constraint WHERE conrelid = 'accounts'::regclass
	pg_get_constraintdef:text | pg_typeof:2206
	CHECK (((state)::text <> 'x'::text)) | accounts
	SELECT 1
