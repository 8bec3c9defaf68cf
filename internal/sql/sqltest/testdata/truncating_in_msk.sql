# date_trunc takes MSK for Moscow's zone, summer time and all. AT TIME ZONE does not.
SELECT date_trunc('day', t, 'MSK') AS day, date_trunc('century', t, 'msk') AS century, t AT TIME ZONE 'MSK' AS local FROM unnest('{1935-12-09 01:30+00,2005-07-01 12:00+00,2026-07-01 12:00+00}'::timestamptz[]) t ORDER BY t
	day:timestamptz | century:timestamptz | local:timestamp
	1935-12-08 21:00:00+00 | 1900-12-31 21:29:43+00 | 1935-12-09 04:30:00
	2005-06-30 20:00:00+00 | 2000-12-31 21:00:00+00 | 2005-07-01 15:00:00
	2026-06-30 21:00:00+00 | 2000-12-31 21:00:00+00 | 2026-07-01 15:00:00
	SELECT 3
