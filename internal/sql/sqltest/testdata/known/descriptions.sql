# What the catalog says of a definition may differ from PostgreSQL's. Its page in journal/bugs lists the ways.
CREATE TABLE accounts (state varchar(9) CHECK (state <> 'x'))
	CREATE TABLE
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'accounts'::regclass
	pg_get_constraintdef:text
	CHECK (((state)::text <> 'x'::text))
	SELECT 1
