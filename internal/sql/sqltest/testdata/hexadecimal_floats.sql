# A float may be written in hexadecimal, with or without an exponent.
SELECT '0x10'::float8, '0x10'::float4
	float8:float8 | float4:float4
	16 | 16
	SELECT 1
SELECT '-0X1.8'::float8, '-0X1.8'::float4
	float8:float8 | float4:float4
	-1.5 | -1.5
	SELECT 1
SELECT '0x1e'::float8, '0x1e'::float4
	float8:float8 | float4:float4
	30 | 30
	SELECT 1
SELECT '0x1p-2'::float8, '0x1p-2'::float4
	float8:float8 | float4:float4
	0.25 | 0.25
	SELECT 1
SELECT '0x0p5'::float8, '0x0p5'::float4
	float8:float8 | float4:float4
	0 | 0
	SELECT 1
SELECT '0x.8'::float8, '0x.8'::float4
	float8:float8 | float4:float4
	0.5 | 0.5
	SELECT 1
SELECT '0x'::float8, '0x'::float4
	ERROR 22P02
SELECT '0xap-9999'::float8, '0xap-9999'::float4
	ERROR 22003
SELECT '0x1p9999'::float8, '0x1p9999'::float4
	ERROR 22003
SELECT '0x1_0'::float8, '0x1_0'::float4
	ERROR 22P02
SELECT 'x1'::float8, 'x1'::float4
	ERROR 22P02
