# A name in a literal of a definition means what it meant when it was defined, whatever the search path is later.
CREATE TABLE a (id int)
	CREATE TABLE
CREATE TYPE mood AS ENUM ('ok')
	CREATE TYPE
CREATE TABLE t (id int, bare regclass DEFAULT 'a', cast_to regclass DEFAULT 'a'::regclass, kind regtype DEFAULT 'mood')
	CREATE TABLE
CREATE VIEW v AS SELECT 'a'::regclass AS r
	CREATE VIEW
CREATE FUNCTION f(r regclass DEFAULT 'a') RETURNS regclass LANGUAGE sql AS 'SELECT r'
	CREATE FUNCTION
CREATE SCHEMA other
	CREATE SCHEMA
CREATE TABLE other.a (id int)
	CREATE TABLE
CREATE TYPE other.mood AS ENUM ('ok')
	CREATE TYPE
SET search_path = other
	SET
INSERT INTO public.t (id) VALUES (1) RETURNING *
	id:int4 | bare:2205 | cast_to:2205 | kind:2206
	1 | public.a | public.a | public.mood
	INSERT 0 1
SELECT r, public.f() FROM public.v
	r:2205 | f:2205
	public.a | public.a
	SELECT 1
SET search_path = ''
	SET
CREATE FUNCTION public.g(r regclass DEFAULT 'public.a') RETURNS regclass LANGUAGE sql AS 'SELECT r'
	CREATE FUNCTION
ALTER TABLE public.a RENAME TO b
	ALTER TABLE
INSERT INTO public.t (id) VALUES (2) RETURNING *
	id:int4 | bare:2205 | cast_to:2205 | kind:2206
	2 | public.b | public.b | public.mood
	INSERT 0 1
SELECT r, public.f(), public.g() FROM public.v
	r:2205 | f:2205 | g:2205
	public.b | public.b | public.b
	SELECT 1
