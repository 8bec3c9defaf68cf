# The classes of a regular expression know the characters beyond ASCII, in brackets too.
SELECT regexp_replace(U&'José – “x”\0007\0085 €5', '[^[:print:]]', '', 'g'), regexp_replace('Zoë_Ångström!', '[\W_]', '', 'g')
	regexp_replace:text | regexp_replace:text
	José – “x” €5 | ZoëÅngström
	SELECT 1
SELECT substring('12 Élan' FROM '[^\W\d]+'), regexp_replace('«sí», ¿no?', '[[:punct:]]', '', 'g'), '€' ~ '[[:graph:]]'
	substring:text | regexp_replace:text | ?column?:bool
	Élan | sí no | t
	SELECT 1
SELECT regexp_split_to_array(U&'a\3000b\2003c\00A0d', '\s+'), regexp_replace(U&'a\3000\000Ab', '[^\S\n]', '-'), U&'\000B\2003' ~ '\S'
	regexp_split_to_array:_text | regexp_replace:text | ?column?:bool
	{a,b,c d} | "a-\nb" | f
	SELECT 1
SELECT regexp_replace('किताब ٣', '\W', '', 'g'), 'น้ำ' ~ '^[[:alpha:]]+$', initcap('किab'), 'Ⅷ' ~ '[[:upper:]]', 'ª' ~ '[[:lower:]]'
	regexp_replace:text | ?column?:bool | initcap:text | ?column?:bool | ?column?:bool
	किताब٣ | f | किab | t | t
	SELECT 1
SELECT '中' ~* '[[:upper:]]', U&'\0085' ~ '[[:cntrl:]]', repeat('é', 255) ~ '^\w{1,255}$'
	?column?:bool | ?column?:bool | ?column?:bool
	t | t | t
	SELECT 1
# Under COLLATE "C" they do not.
SELECT x ~ '[[:print:]]', x ~ '[\W]', x ~ '\s', x ~ '[\S]', x ~ '[[:cntrl:]]' FROM unnest(ARRAY['é', U&'\2003', U&'\000B', U&'\0085'] COLLATE "C") x
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	f | t | f | t | f
	f | t | f | t | f
	f | t | f | t | t
	f | t | t | f | t
	SELECT 4
# A dash or a bracket stands for itself at the start of a class, also when that leaves out newlines.
SELECT x ~ '(?n)[^-a]', x ~ '(?n)[^]a]', x ~ '[-a]', x ~ '[--/]' FROM unnest(ARRAY['5', '-', ']', '.', E'\n']) x
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	f | f | f | f
	f | t | t | t
	t | f | f | f
	t | t | f | f
	t | t | f | t
	SELECT 5
# In SIMILAR TO, a named class or a leading bracket does not end the class that it is in.
SELECT 'a%' SIMILAR TO '[[:alpha:]%]+', 'a.' SIMILAR TO '[[:alnum:]_]+', 'a_' SIMILAR TO '[[:alnum:]_]+', '%' SIMILAR TO '[]%]', '.' SIMILAR TO '[^]_]', 'ab' SIMILAR TO '[^^]_', ']b' SIMILAR TO '[\]]_'
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	t | f | t | t | t | t | t
	SELECT 1
# A letter matches its own lower and upper case.
SELECT 'IŞIK' ~* 'ışık', 'istanbul' ~* '^İ', 'ς' ~* 'σ', 'Σ' ~* 'ς+', 'É中' ~* 'é中', regexp_match('Iıi', '(ı*?)(i)', 'i')
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | regexp_match:_text
	t | t | f | t | t | {"",I}
	SELECT 1
differs: SELECT 'a' ~ '[[.a.]]'
	ERROR 0A000
differs: SELECT 'a' ~ '[[=a=]]'
	ERROR 0A000
differs: SELECT 'a b' ~ '[[:<:]]b'
	ERROR 0A000
differs: SELECT 'a.b' ~ '***=a.b'
	ERROR 0A000
differs: SELECT 'ab' ~ 'a(?#comment)b'
	ERROR 0A000
differs: SELECT E'\x01' ~ '\cA'
	ERROR 0A000
# A class may be repeated often, however many characters it has.
SELECT 'zoë@example.org' ~ '^[[:print:]]{1,255}@[[:print:]]{1,255}$', 'zoë' ~* '[[:graph:]]{1,255}@[[:graph:]]{1,255}', 'é.-' ~ '^\w{1,255}[[:punct:]]{1,255}[\W]{1,255}$'
	?column?:bool | ?column?:bool | ?column?:bool
	t | f | t
	SELECT 1
SELECT regexp_match('zoë@example.org', '^([[:graph:]]{1,64})@([[:graph:]]{1,255})\.([[:graph:]]{2,63})$'), substring('ab@cd@é' FROM '([[:print:]]{1,255}?)@[[:print:]]{1,255}')
	regexp_match:_text | substring:text
	{zoë,example,org} | ab
	SELECT 1
SELECT regexp_replace('a@b c@d', '^[[:graph:]]{1,255}@[[:graph:]]{1,255}|d$', '-', 'g')
	regexp_replace:text
	- c@-
	SELECT 1
