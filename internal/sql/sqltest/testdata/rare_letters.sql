# Letters in circles are letters, and a letter that is half in upper case is of both cases.
SELECT c, c ~ '[[:alpha:]]', c ~ '[[:lower:]]', c ~ '[[:upper:]]', c ~ '[[:punct:]]', c ~ '[\W]', initcap(c || 'a') FROM unnest('{Ⓐ,ⓐ,ǅ,ᾈ,©}'::text[]) c
	c:text | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | initcap:text
	© | f | f | f | t | t | ©A
	ǅ | t | t | t | f | f | Ǆa
	ᾈ | t | f | t | f | f | ᾈa
	Ⓐ | t | f | t | f | f | Ⓐa
	ⓐ | t | t | f | f | f | Ⓐa
	SELECT 5

# Ignoring case adds a letter's lower and upper case, and no other letter that folds alike.
SELECT p, regexp_replace('σςΣsSſkKKiIıİ', p, '.', 'gi') FROM unnest(ARRAY['[σ]', '[^σ]', '[ς]', '\u03c3', 's', '[k]', '[a-z]', '[ı]', '[İ]', '[]s-]']) p
	p:text | regexp_replace:text
	[]s-] | σςΣ..ſkKKiIıİ
	[^σ] | σ.Σ..........
	[a-z] | σςΣ..ſ.....ıİ
	[k] | σςΣsSſ...iIıİ
	[İ] | σςΣsSſkKK.Iı.
	[ı] | σςΣsSſkKKi..İ
	[ς] | σ..sSſkKKiIıİ
	[σ] | .ς.sSſkKKiIıİ
	\u03c3 | .ς.sSſkKKiIıİ
	s | σςΣ..ſkKKiIıİ
	SELECT 10
SELECT p, regexp_replace('éÉsSſkKK' COLLATE "C", p, '.', 'gi') FROM unnest(ARRAY['[é]', '[à-ÿs]', 'k', '\w', '\W']) p
	p:text | regexp_replace:text
	[à-ÿs] | .É..ſkKK
	[é] | .ÉsSſkKK
	\W | ..sS.kKK
	\w | éÉ..ſ...
	k | éÉsSſ...
	SELECT 5
