# NULLIF of two dates or times has the type of its first argument.
SELECT nullif(date '2024-01-02', timestamptz '2020-01-01'), nullif(date '2024-01-02', timestamp '2020-01-01')
	nullif:date | nullif:date
	2024-01-02 | 2024-01-02
	SELECT 1
SELECT nullif(timestamp '2024-01-02', timestamptz '2020-01-01'), nullif(timestamp '2024-01-02', date '2024-01-02')
	nullif:timestamp | nullif:timestamp
	2024-01-02 00:00:00 | NULL
	SELECT 1
SELECT nullif(date '2024-01-02', timestamp '2024-01-02'), nullif(date '2024-01-02', timestamp '2024-01-02 01:00')
	nullif:date | nullif:date
	NULL | 2024-01-02
	SELECT 1
SELECT nullif(1::int2, 2::int8), nullif(1::float4, 2::float8), nullif(1, 2.5), nullif('a'::name, 'b'::text)
	nullif:int2 | nullif:float4 | nullif:numeric | nullif:name
	1 | 1 | 1 | a
	SELECT 1
SELECT nullif('a'::text, 'b'::name), nullif('a'::varchar, 'b'), nullif(1::float4, 2), nullif(1, 2::float4), nullif('a '::char(2), 'b'::text)
	nullif:text | nullif:text | nullif:float4 | nullif:float8 | nullif:text
	a | a | 1 | 1 | a
	SELECT 1
SELECT nullif(time '1:00', interval '2h')
	nullif:interval
	01:00:00
	SELECT 1
