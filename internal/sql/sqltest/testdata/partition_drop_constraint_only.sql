# pg_restore --clean drops the keys of a partitioned table with ONLY, and the partitions' copies go with them.
CREATE TABLE accounts (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE e (id int REFERENCES accounts, day date, n int CONSTRAINT positive CHECK (n > 0), PRIMARY KEY (id, day), UNIQUE (n, day)) PARTITION BY RANGE (day)
	CREATE TABLE
CREATE TABLE e_rest PARTITION OF e DEFAULT
	CREATE TABLE
ALTER TABLE ONLY e DROP CONSTRAINT e_pkey
	ALTER TABLE
ALTER TABLE ONLY e DROP CONSTRAINT e_n_day_key
	ALTER TABLE
ALTER TABLE ONLY e DROP CONSTRAINT IF EXISTS missing
	ALTER TABLE
ALTER TABLE ONLY e DROP CONSTRAINT e_id_fkey
	ALTER TABLE
ALTER TABLE ONLY e DROP CONSTRAINT positive
	ERROR 42P16
SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE conrelid IN ('e'::regclass, 'e_rest'::regclass) ORDER BY 1, 2
	conrelid:text | conname:name
	e | positive
	e_rest | positive
	SELECT 2
INSERT INTO e VALUES (1, '2020-01-01', 1), (1, '2020-01-01', 1)
	INSERT 0 2
