# The quarter and the week of a negative interval, and a float that has no digit left for a fraction.
SELECT to_char(interval '-1 month 1 day', 'Q WW'), to_char(interval '-7 months', 'Q WW'), to_char(interval '4 months', 'Q WW')
	to_char:text | to_char:text | to_char:text
	1 -3 | -1 -29 | 2 18
	SELECT 1
SELECT to_char(1e10::real, '999.99'), to_char(1234567.5::real, '99999999.99%')
	to_char:text | to_char:text
	" ###." | "  1234568"
	SELECT 1
differs: SELECT to_char(1e10::real, '999.99PR')
	ERROR 0A000
differs: SELECT to_char(interval '2 weeks', 'IW')
	ERROR 0A000
