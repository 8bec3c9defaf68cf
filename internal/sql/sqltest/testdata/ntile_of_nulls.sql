# ntile takes the number of its buckets from a partition's first row.
SELECT ntile(n) OVER (PARTITION BY p ORDER BY i) FROM (VALUES (1, 1, 2), (1, 2, NULL), (2, 3, NULL), (2, 4, NULL)) v (p, i, n) ORDER BY i
	ntile:int4
	1
	2
	NULL
	NULL
	SELECT 4
differs: SELECT ntile(n) OVER (ORDER BY i) FROM (VALUES (1, NULL), (2, 2), (3, 2)) v (i, n)
	ERROR 0A000
