# A CHECK and an index keep their implicit casts when their column takes another type.
CREATE TABLE t (y numeric CHECK (y / 2 > 1), c varchar(5) CHECK (c <> 'a '), e real CHECK (e > '0.1'))
	CREATE TABLE
ALTER TABLE t ALTER y TYPE int, ALTER c TYPE char(5), ALTER e TYPE float8
	ALTER TABLE
INSERT INTO t (y, c) VALUES (3, 'a')
	INSERT 0 1
INSERT INTO t (e) VALUES (0.1000000001)
	ERROR 23514 t_e_check
CREATE TABLE halves (y numeric); CREATE UNIQUE INDEX ON halves ((y / 2)); INSERT INTO halves VALUES (2), (3)
	CREATE TABLE
	CREATE INDEX
	INSERT 0 2
ALTER TABLE halves ALTER y TYPE int
	ALTER TABLE
CREATE TABLE noon (at timestamp CHECK (at >= '2024-01-01 12:00'))
	CREATE TABLE
ALTER TABLE noon ALTER at TYPE date
	ALTER TABLE
INSERT INTO noon VALUES ('2024-01-01')
	ERROR 23514 noon_at_check
CREATE TABLE codes (a varchar(9) CHECK (length(a) < 3 AND a NOT IN ('1', '2') AND a <> ALL ('{3}')), b text CHECK (b > '10'))
	CREATE TABLE
ALTER TABLE codes ALTER a TYPE int USING a::int
	ALTER TABLE
INSERT INTO codes VALUES (100)
	ERROR 23514 codes_a_check
INSERT INTO codes VALUES (2)
	ERROR 23514 codes_a_check
INSERT INTO codes VALUES (3)
	ERROR 23514 codes_a_check
INSERT INTO codes VALUES (4)
	INSERT 0 1
ALTER TABLE codes ALTER b TYPE int USING b::int
	ERROR 42883
CREATE TABLE padded (a char(3) CHECK (a <> 'abc' AND a BETWEEN 'a' AND 'zz'))
	CREATE TABLE
ALTER TABLE padded ALTER a TYPE varchar(5)
	ALTER TABLE
INSERT INTO padded VALUES ('abc ')
	ERROR 23514 padded_a_check
INSERT INTO padded VALUES ('z')
	INSERT 0 1
# An index must not come to depend on the time zone.
CREATE TABLE events (at timestamp); CREATE INDEX by_day ON events ((at::date))
	CREATE TABLE
	CREATE INDEX
ALTER TABLE events ALTER at TYPE timestamptz
	ERROR 42P17
DROP INDEX by_day; CREATE INDEX ON events (at) WHERE at > '2020-01-01'
	DROP INDEX
	CREATE INDEX
ALTER TABLE events ALTER at TYPE timestamptz
	ERROR 42P17
# A wider type may give another result, or none.
CREATE TABLE hex (a int CHECK (length(to_hex(a)) <= 8)); INSERT INTO hex VALUES (-1)
	CREATE TABLE
	INSERT 0 1
ALTER TABLE hex ALTER a TYPE bigint
	ERROR 23514 hex_a_check
CREATE TABLE shifted (a int); INSERT INTO shifted VALUES (1); CREATE INDEX ON shifted (a) WHERE a << 31 > 0
	CREATE TABLE
	INSERT 0 1
	CREATE INDEX
ALTER TABLE shifted ALTER a TYPE bigint
	ALTER TABLE
SELECT * FROM shifted WHERE a = 1 AND a << 31 > 0
	a:int8
	1
	SELECT 1
CREATE TABLE flags (a int CHECK (a::bool))
	CREATE TABLE
ALTER TABLE flags ALTER a TYPE bigint
	ERROR 42846
CREATE FUNCTION ok(varchar) RETURNS bool IMMUTABLE RETURN true; CREATE FUNCTION ok(text) RETURNS bool IMMUTABLE RETURN false
	CREATE FUNCTION
	CREATE FUNCTION
CREATE TABLE overloaded (a varchar(3) CHECK (ok(a))); INSERT INTO overloaded VALUES ('x')
	CREATE TABLE
	INSERT 0 1
ALTER TABLE overloaded ALTER a TYPE text
	ERROR 23514 overloaded_a_check
CREATE DOMAIN amount AS numeric(5,1); CREATE TABLE of_domain (a amount CHECK (a < 5))
	CREATE DOMAIN
	CREATE TABLE
ALTER TABLE of_domain ALTER a TYPE text
	ALTER TABLE
INSERT INTO of_domain VALUES ('10')
	ERROR 23514 of_domain_a_check
# A partition's CHECK need not spell out the casts that its parent's has come to show.
CREATE TABLE whole (k int, n int CONSTRAINT half CHECK (n / 2.0 > 0), at timestamptz CONSTRAINT late CHECK (at > '2020-01-01')) PARTITION BY LIST (k)
	CREATE TABLE
ALTER TABLE whole ALTER n TYPE numeric
	ALTER TABLE
CREATE TABLE one (k int, n numeric CONSTRAINT half CHECK (n / 2.0 > 0), at timestamptz CONSTRAINT late CHECK (at > '2020-01-01'))
	CREATE TABLE
ALTER TABLE whole ATTACH PARTITION one FOR VALUES IN (1)
	ALTER TABLE
CREATE TABLE two PARTITION OF whole (CONSTRAINT half CHECK (n / 2.0 > 0)) FOR VALUES IN (2)
	CREATE TABLE
CREATE TABLE three (k int, n numeric CONSTRAINT half CHECK (n / 2.0 > 1), at timestamptz CONSTRAINT late CHECK (at > '2020-01-01'))
	CREATE TABLE
ALTER TABLE whole ATTACH PARTITION three FOR VALUES IN (3)
	ERROR 42804
CREATE TABLE four (k int, n numeric CONSTRAINT half CHECK (n / 2.0 > 0), at timestamptz CONSTRAINT late CHECK (at > '2019-01-01'))
	CREATE TABLE
ALTER TABLE whole ATTACH PARTITION four FOR VALUES IN (4)
	ERROR 42804
ALTER TABLE whole DROP CONSTRAINT half
	ALTER TABLE
INSERT INTO whole VALUES (2, -1)
	INSERT 0 1
