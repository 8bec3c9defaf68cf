# A loop that an error ends leaves FOUND alone, and so do the fetches of a loop over a cursor.
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)
	CREATE TABLE
	INSERT 0 3
DO $$BEGIN BEGIN FOR i IN 1..2 LOOP PERFORM FROM t WHERE false; RAISE 'x'; END LOOP; EXCEPTION WHEN others THEN END; ASSERT NOT found; END$$
	DO
DO $$DECLARE k CURSOR FOR TABLE t; n int; BEGIN DELETE FROM t WHERE false; \
FOR r IN k LOOP GET DIAGNOSTICS n = ROW_COUNT; ASSERT n = 0 AND NOT found; END LOOP; ASSERT found; END$$
	DO

# An expression that has a query, and a cursor's arguments, count as statements.
DO $$DECLARE n int; BEGIN PERFORM FROM t; n := 1 + 1; GET DIAGNOSTICS n = ROW_COUNT; ASSERT n = 3; \
IF EXISTS (TABLE t) THEN GET DIAGNOSTICS n = ROW_COUNT; END IF; ASSERT n = 1; END$$
	DO
DO $$DECLARE k CURSOR (m int) FOR SELECT m; n int; BEGIN OPEN k(1); GET DIAGNOSTICS n = ROW_COUNT; ASSERT n = 1 AND found; END$$
	DO
DO $$DECLARE n int; BEGIN DELETE FROM t RETURNING id INTO n; EXCEPTION WHEN too_many_rows THEN GET DIAGNOSTICS n = ROW_COUNT; ASSERT n = 2; END$$
	DO
