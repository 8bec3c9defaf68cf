# \m and \M are boundaries where the pattern leaves no doubt which side the word is on, and are refused elsewhere.
SELECT p, regexp_replace('an ant, a-b', p, '<\&>', 'gi') FROM unnest(ARRAY['\m(an|b)\M', '\ma\w*\M', '\m[a-z]+\M', '\mx?a', '(\w+\M,? )+', '\m[[:alpha:]]{2}\M']) p
	p:text | regexp_replace:text
	(\w+\M,? )+ | <an ant, >a-b
	\m(an|b)\M | <an> ant, a-<b>
	\m[[:alpha:]]{2}\M | <an> ant, a-b
	\m[a-z]+\M | <an> <ant>, <a>-<b>
	\ma\w*\M | <an> <ant>, <a>-b
	\mx?a | <a>n <a>nt, <a>-b
	SELECT 6
differs: SELECT 'a- ' ~ '\m(b|\W)'
	ERROR 0A000
differs: SELECT regexp_replace('s', '\m(a)*$', '!')
	ERROR 0A000
differs: SELECT ' a' ~ '^ b*\M'
	ERROR 0A000
differs: SELECT '-a' ~ '(-|b)\M'
	ERROR 0A000
