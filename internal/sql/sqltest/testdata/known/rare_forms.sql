# Some rare forms give another result than PostgreSQL's, without an error.
CREATE DOMAIN code AS text COLLATE "C"
	CREATE DOMAIN
CREATE TABLE t (c text COLLATE "C", d code COLLATE "default")
	CREATE TABLE
INSERT INTO t VALUES ('É', 'É')
	INSERT 0 1
CREATE SEQUENCE s
	CREATE SEQUENCE
SELECT (SELECT max(n) FROM (SELECT count(*) OVER (ORDER BY i RANGE nextval('s') PRECEDING) n FROM generate_series(1, 5) i) q) AS frame, lower((ROW(c::varchar)).f1) AS field, lower((ARRAY[d])[1]::code) AS element, to_char(date '2020-01-03', 'FMFMDD') AS picture, acldefault('n', 999999) FROM t
	frame:int8 | field:text | element:text | picture:text | acldefault:_aclitem
	2 | é | é | FM03 | {999999=UC/999999}
	SELECT 1
