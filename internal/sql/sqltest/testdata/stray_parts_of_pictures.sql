# A prefix or a suffix in the picture of a date counts only where it touches a keyword.
SET TimeZone = 'UTC'
	SET
SELECT p, to_char(timestamp '2020-01-03 04:05', p) FROM unnest('{FMFMDD,FMTH,DDTHTH,DDSP,FMTMMonth,TMFMDD,FM-DD,DD\"\"TH,FM\"\"DD}'::text[]) p
	p:text | to_char:text
	DD""TH | 03TH
	DDSP | 03
	DDTHTH | 03RDTH
	FM""DD | 03
	FM-DD | -03
	FMFMDD | FM03
	FMTH | TH
	FMTMMonth | T01onth
	TMFMDD | FM03
	SELECT 9

# The day of the year gives only what is missing, and needs a year.
SELECT to_date('2458880 100', 'J DDD'), to_date('2458851 100', 'J DDD'), to_date('100 BC', 'DDD BC')
	ERROR 22008
SELECT to_date('100', 'DDD')
	ERROR 22007
SELECT to_date('2021 366', 'YYYY DDD')
	ERROR 22008

# Fields that conflict, or are too few.
SELECT to_timestamp('PM', 'AM')
	ERROR 22007
SELECT to_timestamp('2020 10 3', 'IYYY IW D')
	ERROR 22007
SELECT to_timestamp('Mon Wed', 'Dy Dy')
	ERROR 22007
SELECT to_date('2020 +16', 'YYYY TZH')
	ERROR 22009
SELECT to_timestamp('2020 +2 1234', 'YYYY MM US'), to_date('2020 1 4', 'YYYY Q Q')
	to_timestamp:timestamptz | to_date:date
	2020-02-01 00:00:00.1234+00 | 2020-01-01
	SELECT 1

# Numbers.
SELECT p, to_char(1, p) FROM unnest('{TH9,9 th,9SP,SPR9}'::text[]) p
	p:text | to_char:text
	9 th | " 1 st"
	9SP | " 1"
	SPR9 | R 1
	TH9 | ST 1
	SELECT 4
SELECT to_char(123, '0D,9'), to_char(0, 'FM99G.9')
	to_char:text | to_char:text
	" #. #" | 0.
	SELECT 1
SELECT to_char(1, 'PR9')
	ERROR 42601
differs: SELECT to_char(1, '9PRMI')
	ERROR 0A000
SELECT to_char('Infinity'::float4, '99.99'), to_char('-Infinity'::float8, 'MI9.999999999'), to_char('NaN'::float4, '9.9999')
	to_char:text | to_char:text | to_char:text
	" ##." | -#.####### | " #.###"
	SELECT 1
SELECT to_char(1e7::float4, '.99'), to_char(1e7::float4, '9.9,9')
	to_char:text | to_char:text
	" ." | " #."
	SELECT 1
