# A cast to a domain gives its collation to a value, unless the value is of that domain already, or has a COLLATE.
CREATE DOMAIN code AS text COLLATE "C" CHECK (VALUE <> '')
	CREATE DOMAIN
CREATE TABLE t (own code, other code COLLATE "default", plain text)
	CREATE TABLE
INSERT INTO t VALUES ('É', 'É', 'É')
	INSERT 0 1
SELECT lower(own::code), lower(other::code), lower(code(other)), lower(other::text::code), lower(plain::code) FROM t
	lower:text | lower:text | lower:text | lower:text | lower:text
	É | é | é | É | É
	SELECT 1
SELECT lower((own COLLATE "default")::code), lower((plain COLLATE "default")::code), lower((other COLLATE "C")::code) FROM t
	lower:text | lower:text | lower:text
	é | é | É
	SELECT 1
