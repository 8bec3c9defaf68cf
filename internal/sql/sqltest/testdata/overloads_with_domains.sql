# A parameter of a domain fits an argument exactly only if all the others do. Otherwise it counts as a conversion.
CREATE DOMAIN pos AS int CHECK (VALUE > 0); CREATE DOMAIN code AS varchar(2)
	CREATE DOMAIN
	CREATE DOMAIN
CREATE FUNCTION f(bigint, pos) RETURNS int RETURN 1; CREATE FUNCTION f(float8, numeric) RETURNS int RETURN 2
	CREATE FUNCTION
	CREATE FUNCTION
SELECT f(1::pos, 1::pos), f(1::bigint, 1::pos)
	f:int4 | f:int4
	2 | 1
	SELECT 1
CREATE FUNCTION g(pos) RETURNS int RETURN 1; CREATE FUNCTION g(numeric) RETURNS int RETURN 2
	CREATE FUNCTION
	CREATE FUNCTION
SELECT g(1::pos), g(1.0)
	g:int4 | g:int4
	1 | 2
	SELECT 1
SELECT g(1)
	ERROR 42725
CREATE FUNCTION h(code, code) RETURNS int RETURN 1; CREATE FUNCTION h(varchar, text) RETURNS int RETURN 2
	CREATE FUNCTION
	CREATE FUNCTION
SELECT h('a'::varchar, 'b'::varchar), h('a', 'b'), h('a'::code, 'b'), h('a'::code, 'b'::code)
	h:int4 | h:int4 | h:int4 | h:int4
	2 | 2 | 2 | 1
	SELECT 1

# A function in SQL cannot drop the fields of a row to make it fit.
CREATE TYPE pair AS (a int, b int); CREATE TABLE triple (a int, b int, c int)
	CREATE TYPE
	CREATE TABLE
CREATE FUNCTION cut(OUT p pair, OUT n int) LANGUAGE sql AS 'SELECT t, 1 FROM triple t'
	ERROR 42P13
