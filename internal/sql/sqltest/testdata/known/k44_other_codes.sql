# K44. This works in PostgreSQL, and fails here with another code than 0A000. docs/sql.md lists the few others.
CREATE TABLE labels (n int, label text GENERATED ALWAYS AS ('no. ' || n) STORED)
	CREATE TABLE
