# K44. PostgreSQL reads a float in hexadecimal. We fail with 22P02, and not with 0A000.
SELECT '0x10'::float8
	float8:float8
	16
	SELECT 1
