# to_number follows its picture, and never drops digits from the middle of an amount.
SELECT to_number('1234567.89', '9999.99')
	ERROR 22003
SELECT to_number('1,234,567.89', '999,999.99')
	ERROR 22003
SELECT to_number('12.345', '0000')
	to_number:numeric
	123
	SELECT 1
SELECT to_number('1,234,567.89', '9,999,999.99')
	to_number:numeric
	1234567.89
	SELECT 1
SELECT to_number('12-34', '9999')
	to_number:numeric
	123
	SELECT 1
SELECT to_number('<12.5>', '99.9PR')
	to_number:numeric
	-12.5
	SELECT 1
SELECT to_number('12.5-', '99.9S')
	to_number:numeric
	-12.5
	SELECT 1
SELECT to_number('12.5-', '99.9MI')
	to_number:numeric
	-12.5
	SELECT 1
SELECT to_number('$1,234.56', 'L9,999.99')
	to_number:numeric
	1234.56
	SELECT 1
SELECT to_number('1st', '9th')
	to_number:numeric
	1
	SELECT 1
SELECT to_number('a', '9')
	ERROR 22P02
SELECT to_number('12.345', '99.9')
	to_number:numeric
	12.3
	SELECT 1
SELECT to_number('  -5', '999')
	to_number:numeric
	-5
	SELECT 1
SELECT to_number('2024-01', '9999"-"99')
	to_number:numeric
	202401
	SELECT 1
