# A match is as long or as short as the pattern prefers, and then so is each of its parts, from the left.
SELECT regexp_match('EUR100', '^(EU|EUR)(.*)$')
	regexp_match:_text
	{EUR,100}
	SELECT 1
SELECT regexp_match('ab', '(?:(a)|b)*')
	regexp_match:_text
	{NULL}
	SELECT 1
SELECT regexp_match('abcd', '(a|ab)(c|bcd)(d*)')
	regexp_match:_text
	{ab,c,d}
	SELECT 1
SELECT regexp_match('aab', '(a*(ab)?)(b*)')
	regexp_match:_text
	{aab,ab,""}
	SELECT 1
SELECT regexp_match('aaa', '(a+)+')
	regexp_match:_text
	{a}
	SELECT 1
SELECT regexp_match('aaa', '(a*)*')
	regexp_match:_text
	{aaa}
	SELECT 1
SELECT regexp_match('b', '(a*)*')
	regexp_match:_text
	{""}
	SELECT 1
SELECT regexp_match('b', '(a*?)*')
	regexp_match:_text
	{NULL}
	SELECT 1
SELECT regexp_match('aaa', '(a+?)*')
	regexp_match:_text
	{a}
	SELECT 1
SELECT regexp_match('abab', '((a)|(b)){1,3}')
	regexp_match:_text
	{a,a,NULL}
	SELECT 1
SELECT regexp_match('abc', '(a|b).*?')
	regexp_match:_text
	{a}
	SELECT 1
SELECT regexp_match('abc01234xyz', '(.*?)(\d+)(.*)')
	regexp_match:_text
	{abc,0,""}
	SELECT 1
SELECT regexp_match('abc01234xyz', '(?:(.*?)(\d+)(.*)){1,1}')
	regexp_match:_text
	{abc,01234,xyz}
	SELECT 1
SELECT regexp_match('aab', 'a*(?:ab)?(b*)')
	regexp_match:_text
	{""}
	SELECT 1
SELECT regexp_match('é1é', '(é|é1)(.*)')
	regexp_match:_text
	{é1,é}
	SELECT 1
SELECT regexp_match('ab cd', '(\w+|\w+ )\y(.*)')
	regexp_match:_text
	{"ab ",cd}
	SELECT 1
SELECT regexp_replace('EUR100 EU7', '(EU|EUR)(\w*)', '\2 \1', 'g'), substring('abcd' SIMILAR '(a|ab)#"%#"' ESCAPE '#')
	regexp_replace:text | substring:text
	100 EUR 7 EU | bcd
	SELECT 1
