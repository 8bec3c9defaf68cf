# Asked only whether there is an item, a sign in a lax path passes over what is not a number.
SELECT '"a"'::jsonb @? '-$', '["a", 1]'::jsonb @? '+$', '"a"'::jsonb @? 'strict -$', '"a"'::jsonb @? '(-$).abs()', '"a"'::jsonb @? '- -$', '"a"'::jsonb @@ 'exists(-$)'
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	f | t | NULL | NULL | NULL | f
	SELECT 1
SELECT jsonb_path_query('"a"', '-$')
	ERROR 2203B

# acldefault knows every kind of object, and spells a missing role by its number.
SELECT k, acldefault(k::"char", 999999) FROM unnest('{c,r,s,d,f,l,L,n,p,t,F,S,T}'::text[]) k
	k:text | acldefault:_aclitem
	F | {999999=U/999999}
	L | {999999=rw/999999}
	S | {999999=U/999999}
	T | {=U/999999,999999=U/999999}
	c | {}
	d | {=Tc/999999,999999=CTc/999999}
	f | {=X/999999,999999=X/999999}
	l | {=U/999999,999999=U/999999}
	n | {999999=UC/999999}
	p | {999999=sA/999999}
	r | {999999=arwdDxt/999999}
	s | {999999=rwU/999999}
	t | {999999=C/999999}
	SELECT 13
SELECT acldefault('n', 0)
	acldefault:_aclitem
	{=UC/0}
	SELECT 1

# The squares of a variance keep all their digits. This one is just under 12.5e-1000.
SELECT trim_scale(variance(a) * 1e1000) FROM (VALUES (0), (3e-500), (-3e-500), (4e-500 - 1e-16383), (-4e-500 + 1e-16383)) v (a)
	trim_scale:numeric
	12
	SELECT 1

# A DEFAULT that is overridden draws no value of its own.
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, name text)
	CREATE TABLE
INSERT INTO t OVERRIDING USER VALUE VALUES (DEFAULT, 'a'), (9, 'b'), (DEFAULT, 'c') RETURNING *
	id:int4 | name:text
	1 | a
	2 | b
	3 | c
	INSERT 0 3
INSERT INTO t OVERRIDING USER VALUE VALUES (DEFAULT, 'd') RETURNING *
	id:int4 | name:text
	4 | d
	INSERT 0 1

# The bounds of a repetition may have leading zeros.
SELECT '12' ~ '^\d{02}$', '123' ~ '^\d{00,010}$', 'a{01}' ~ '^a{01}$', '{0' ~ '^[{01}]+$', 'aa' SIMILAR TO 'a{02}'
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	t | t | f | t | t
	SELECT 1
