# One ALTER TABLE drops first, then changes types, and then adds columns and constraints, however it is written.
CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)
	CREATE TABLE
INSERT INTO accounts VALUES (1, 5, '7')
	INSERT 0 1
ALTER TABLE accounts ADD CONSTRAINT covered CHECK (balance >= 0), DROP CONSTRAINT IF EXISTS covered
	ALTER TABLE
INSERT INTO accounts VALUES (2, -500)
	ERROR 23514 covered
ALTER TABLE accounts ADD fee int DEFAULT 3, DROP COLUMN IF EXISTS fee
	ALTER TABLE
ALTER TABLE accounts ALTER balance SET DEFAULT 9, ALTER balance DROP DEFAULT, ALTER balance SET NOT NULL, ALTER balance DROP NOT NULL
	ALTER TABLE
INSERT INTO accounts (id) VALUES (3) RETURNING *
	id:int4 | balance:int4 | note:text | fee:int4
	3 | 9 | NULL | 3
	INSERT 0 1
INSERT INTO accounts VALUES (4, NULL)
	ERROR 23502
ALTER TABLE accounts ADD FOREIGN KEY (twin) REFERENCES accounts (code), ADD UNIQUE (code), ADD twin int, ADD code int
	ALTER TABLE
ALTER TABLE accounts ALTER fee TYPE bigint USING note::int, DROP note
	ALTER TABLE
TABLE accounts
	id:int4 | balance:int4 | fee:int8 | twin:int4 | code:int4
	1 | 5 | 7 | NULL | NULL
	3 | 9 | NULL | NULL | NULL
	SELECT 2

# Its changes of type see the old row, and the constraints see the result of them all.
CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t, low int, high int, CHECK (low < high))
	CREATE TABLE
INSERT INTO t VALUES (1, 1, 1, 2)
	INSERT 0 1
ALTER TABLE t ALTER id TYPE bigint USING id + 1, ALTER parent TYPE bigint USING parent + 1
	ALTER TABLE
ALTER TABLE t ALTER low TYPE bigint USING high + 10, ALTER high TYPE bigint USING low + 20
	ALTER TABLE
ALTER TABLE t ALTER low TYPE text, ALTER high TYPE text
	ALTER TABLE
TABLE t
	id:int8 | parent:int8 | low:text | high:text
	2 | 2 | 12 | 21
	SELECT 1
ALTER TABLE t ALTER id TYPE int USING id + 1, ALTER parent TYPE int
	ERROR 23503 t_parent_fkey
ALTER TABLE t ALTER id TYPE int, ALTER id TYPE numeric
	ERROR 0A000

# A foreign key to a partitioned table is checked when all the partitions have been converted.
CREATE TABLE parent (id int, region int, PRIMARY KEY (id, region)) PARTITION BY LIST (region)
	CREATE TABLE
CREATE TABLE parent1 PARTITION OF parent FOR VALUES IN (1)
	CREATE TABLE
CREATE TABLE child (id int, region int, FOREIGN KEY (id, region) REFERENCES parent) PARTITION BY LIST (region)
	CREATE TABLE
CREATE TABLE child1 PARTITION OF child FOR VALUES IN (1)
	CREATE TABLE
INSERT INTO parent VALUES (1, 1)
	INSERT 0 1
INSERT INTO child VALUES (1, 1)
	INSERT 0 1
DO $$BEGIN ALTER TABLE parent ALTER id TYPE bigint USING id + 100; EXCEPTION WHEN foreign_key_violation THEN END$$
	DO
DO $$BEGIN ALTER TABLE child ALTER id TYPE bigint USING id + 100; EXCEPTION WHEN foreign_key_violation THEN END$$
	DO
ALTER TABLE parent ALTER id TYPE numeric
	ALTER TABLE
SELECT * FROM parent FULL JOIN child USING (id, region)
	id:numeric | region:int4
	1 | 1
	SELECT 1

# A primary key admits no NULL, also where a partition's own UNIQUE stands for it.
CREATE TABLE k (id int) PARTITION BY RANGE (id)
	CREATE TABLE
CREATE TABLE k1 PARTITION OF k (UNIQUE (id)) DEFAULT PARTITION BY RANGE (id)
	CREATE TABLE
CREATE TABLE k11 PARTITION OF k1 DEFAULT
	CREATE TABLE
INSERT INTO k VALUES (NULL)
	INSERT 0 1
ALTER TABLE k ADD PRIMARY KEY (id)
	ERROR 23502
DELETE FROM k
	DELETE 1
ALTER TABLE k ADD PRIMARY KEY (id)
	ALTER TABLE
INSERT INTO k VALUES (NULL)
	ERROR 23502
INSERT INTO k11 VALUES (NULL)
	ERROR 23502
