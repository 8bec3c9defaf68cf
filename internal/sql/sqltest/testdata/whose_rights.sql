# Whose rights an expression has, wherever it is kept and whatever evaluates it. Once it is armed, probe() fails with a code
# that has the initial of current_user, and the number of rows that a policy lets it see.
DROP ROLE IF EXISTS owning, writing; CREATE ROLE owning; CREATE ROLE writing; GRANT CREATE ON SCHEMA public TO owning
	DROP ROLE
	CREATE ROLE
	CREATE ROLE
	GRANT
CREATE TABLE secrets AS SELECT unnest(ARRAY['owning', 'writing', 'writing']) AS name; GRANT SELECT ON secrets TO PUBLIC
	SELECT 3
	GRANT
ALTER TABLE secrets ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON secrets USING (name = current_user)
	ALTER TABLE
	CREATE POLICY
CREATE FUNCTION probe(v int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN IF current_setting('app.armed') = 'on' THEN RAISE USING ERRCODE = 'P' || upper(left(current_user, 1)) || '00' || (SELECT count(*) FROM public.secrets); END IF; RETURN v; END $$
	CREATE FUNCTION
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM probe(length(TG_OP)); RETURN coalesce(new, old); END $$
	CREATE FUNCTION
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN coalesce(new, old); END $$
	CREATE FUNCTION
CREATE FUNCTION step(s int, v int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN probe(v); END $$
	CREATE FUNCTION
ALTER DEFAULT PRIVILEGES FOR ROLE owning GRANT ALL ON TABLES TO writing
	ALTER DEFAULT PRIVILEGES
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_check_parent (id int PRIMARY KEY); CREATE TABLE by_check (id int PRIMARY KEY, v int REFERENCES by_check_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_check_parent VALUES (1), (2); INSERT INTO by_check VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
ALTER TABLE by_check ADD CHECK (probe(v) > 0)
	ALTER TABLE
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_check VALUES (2, 1)
	ERROR PW002
UPDATE by_check SET v = 2
	ERROR PW002
INSERT INTO by_check VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_check_parent SET id = 3 WHERE id = 1
	ERROR PO001
RESET ROLE
	RESET
	is_superuser = on
ALTER TABLE by_check ADD CHECK (probe(v) > -1)
	ERROR PA003
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_unchecked_parent (id int PRIMARY KEY); CREATE TABLE by_unchecked (id int PRIMARY KEY, v int REFERENCES by_unchecked_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_unchecked_parent VALUES (1), (2); INSERT INTO by_unchecked VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
ALTER TABLE by_unchecked ADD CONSTRAINT c CHECK (probe(v) > 0) NOT VALID
	ALTER TABLE
SET app.armed = on; SET ROLE writing
	SET
	SET
RESET ROLE
	RESET
	is_superuser = on
ALTER TABLE by_unchecked VALIDATE CONSTRAINT c
	ERROR PA003
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_generated_parent (id int PRIMARY KEY); CREATE TABLE by_generated (id int PRIMARY KEY, v int REFERENCES by_generated_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_generated_parent VALUES (1), (2); INSERT INTO by_generated VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
ALTER TABLE by_generated ADD g int GENERATED ALWAYS AS (probe(v)) STORED
	ALTER TABLE
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_generated VALUES (2, 1)
	ERROR PW002
UPDATE by_generated SET v = 2
	ERROR PW002
INSERT INTO by_generated VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_generated_parent SET id = 3 WHERE id = 1
	ERROR PO001
RESET ROLE
	RESET
	is_superuser = on
ALTER TABLE by_generated ADD h int GENERATED ALWAYS AS (probe(id)) STORED
	ERROR PA003
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_index_parent (id int PRIMARY KEY); CREATE TABLE by_index (id int PRIMARY KEY, v int REFERENCES by_index_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_index_parent VALUES (1), (2); INSERT INTO by_index VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE INDEX ON by_index (probe(v))
	CREATE INDEX
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_index VALUES (2, 1)
	ERROR PW002
UPDATE by_index SET v = 2
	ERROR PW002
INSERT INTO by_index VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_index_parent SET id = 3 WHERE id = 1
	ERROR PO001
RESET ROLE
	RESET
	is_superuser = on
REINDEX TABLE by_index
	ERROR PO001
SELECT; REINDEX TABLE by_index
	
	
	SELECT 1
	ERROR PO001
CREATE INDEX ON by_index (probe(id))
	ERROR PO001
SELECT; CREATE INDEX ON by_index (probe(id))
	
	
	SELECT 1
	ERROR PO001
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_predicate_parent (id int PRIMARY KEY); CREATE TABLE by_predicate (id int PRIMARY KEY, v int REFERENCES by_predicate_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_predicate_parent VALUES (1), (2); INSERT INTO by_predicate VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE INDEX ON by_predicate (id) WHERE probe(v) > 0
	CREATE INDEX
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_predicate VALUES (2, 1)
	ERROR PW002
UPDATE by_predicate SET v = 2
	ERROR PW002
INSERT INTO by_predicate VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_predicate_parent SET id = 3 WHERE id = 1
	ERROR PO001
RESET ROLE
	RESET
	is_superuser = on
REINDEX TABLE by_predicate
	ERROR PO001
ALTER TABLE by_predicate ALTER id TYPE bigint
	ERROR PO001
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_default_parent (id int PRIMARY KEY); CREATE TABLE by_default (id int PRIMARY KEY, v int REFERENCES by_default_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_default_parent VALUES (1), (2); INSERT INTO by_default VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
ALTER TABLE by_default ALTER v SET DEFAULT probe(length(current_schema) - 5)
	ALTER TABLE
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_default VALUES (2)
	ERROR PW002
UPDATE by_default SET v = DEFAULT
	ERROR PW002
DELETE FROM by_default_parent WHERE id = 1
	ERROR PO001
RESET ROLE
	RESET
	is_superuser = on
ALTER TABLE by_default ALTER id TYPE bigint USING probe(id)
	ERROR PA003
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_domain_parent (id int PRIMARY KEY); CREATE TABLE by_domain (id int PRIMARY KEY, v int REFERENCES by_domain_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_domain_parent VALUES (1), (2); INSERT INTO by_domain VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE DOMAIN probed AS int CHECK (probe(VALUE) > 0); ALTER TABLE by_domain ADD d probed
	CREATE DOMAIN
	ALTER TABLE
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_domain SELECT 2, 1, id FROM by_domain
	ERROR PW002
UPDATE by_domain SET d = id
	ERROR PW002
SELECT id::probed FROM by_domain
	ERROR PW002
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_before_parent (id int PRIMARY KEY); CREATE TABLE by_before (id int PRIMARY KEY, v int REFERENCES by_before_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_before_parent VALUES (1), (2); INSERT INTO by_before VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE TRIGGER t BEFORE INSERT OR UPDATE ON by_before FOR EACH ROW EXECUTE FUNCTION fire()
	CREATE TRIGGER
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_before VALUES (2, 1)
	ERROR PW002
UPDATE by_before SET v = 2
	ERROR PW002
INSERT INTO by_before VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_before_parent SET id = 3 WHERE id = 1
	ERROR PO001
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_after_parent (id int PRIMARY KEY); CREATE TABLE by_after (id int PRIMARY KEY, v int REFERENCES by_after_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_after_parent VALUES (1), (2); INSERT INTO by_after VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE TRIGGER t AFTER INSERT OR UPDATE ON by_after FOR EACH ROW EXECUTE FUNCTION fire()
	CREATE TRIGGER
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_after VALUES (2, 1)
	ERROR PW002
UPDATE by_after SET v = 2
	ERROR PW002
INSERT INTO by_after VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_after_parent SET id = 3 WHERE id = 1
	ERROR PW002
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_deferred_parent (id int PRIMARY KEY); CREATE TABLE by_deferred (id int PRIMARY KEY, v int REFERENCES by_deferred_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_deferred_parent VALUES (1), (2); INSERT INTO by_deferred VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE CONSTRAINT TRIGGER t AFTER INSERT OR UPDATE ON by_deferred INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fire()
	CREATE TRIGGER
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_deferred VALUES (2, 1)
	ERROR PW002
UPDATE by_deferred SET v = 2
	ERROR PW002
INSERT INTO by_deferred VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_deferred_parent SET id = 3 WHERE id = 1
	ERROR PW002
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_statement_parent (id int PRIMARY KEY); CREATE TABLE by_statement (id int PRIMARY KEY, v int REFERENCES by_statement_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_statement_parent VALUES (1), (2); INSERT INTO by_statement VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE TRIGGER t BEFORE INSERT OR UPDATE OR TRUNCATE ON by_statement EXECUTE FUNCTION fire()
	CREATE TRIGGER
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_statement VALUES (2, 1)
	ERROR PW002
UPDATE by_statement SET v = 2
	ERROR PW002
INSERT INTO by_statement VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_statement_parent SET id = 3 WHERE id = 1
	ERROR PO001
TRUNCATE by_statement
	ERROR PW002
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_when_parent (id int PRIMARY KEY); CREATE TABLE by_when (id int PRIMARY KEY, v int REFERENCES by_when_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_when_parent VALUES (1), (2); INSERT INTO by_when VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE TRIGGER t AFTER INSERT OR UPDATE ON by_when FOR EACH ROW WHEN (probe(new.v) > 0) EXECUTE FUNCTION pass()
	CREATE TRIGGER
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_when VALUES (2, 1)
	ERROR PW002
UPDATE by_when SET v = 2
	ERROR PW002
INSERT INTO by_when VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_when_parent SET id = 3 WHERE id = 1
	ERROR PO001
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_policy_parent (id int PRIMARY KEY); CREATE TABLE by_policy (id int PRIMARY KEY, v int REFERENCES by_policy_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_policy_parent VALUES (1), (2); INSERT INTO by_policy VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
ALTER TABLE by_policy ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON by_policy USING (probe(v) > 0); CREATE VIEW by_policy_view AS TABLE by_policy
	ALTER TABLE
	CREATE POLICY
	CREATE VIEW
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_policy VALUES (2, 1)
	ERROR PW002
UPDATE by_policy SET v = 2
	ERROR PW002
INSERT INTO by_policy VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2
	ERROR PW002
UPDATE by_policy_parent SET id = 3 WHERE id = 1
	UPDATE 1
TABLE by_policy
	ERROR PW002
TABLE by_policy_view
	id:int4 | v:int4
	1 | 3
	SELECT 1
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_view_parent (id int PRIMARY KEY); CREATE TABLE by_view (id int PRIMARY KEY, v int REFERENCES by_view_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_view_parent VALUES (1), (2); INSERT INTO by_view VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE VIEW by_view_view AS SELECT * FROM by_view WHERE probe(v) > 0 WITH CHECK OPTION
	CREATE VIEW
SET app.armed = on; SET ROLE writing
	SET
	SET
TABLE by_view_view
	ERROR PW002
INSERT INTO by_view_view VALUES (2, 1)
	ERROR PW002
DELETE FROM by_view_view
	ERROR PW002
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_materialized_parent (id int PRIMARY KEY); CREATE TABLE by_materialized (id int PRIMARY KEY, v int REFERENCES by_materialized_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_materialized_parent VALUES (1), (2); INSERT INTO by_materialized VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE MATERIALIZED VIEW by_materialized_view AS SELECT probe(v) FROM by_materialized; CREATE UNIQUE INDEX ON by_materialized_view (probe)
	SELECT 1
	CREATE INDEX
SET app.armed = on; SET ROLE writing
	SET
	SET
RESET ROLE
	RESET
	is_superuser = on
REFRESH MATERIALIZED VIEW by_materialized_view
	ERROR PO001
REFRESH MATERIALIZED VIEW CONCURRENTLY by_materialized_view
	ERROR PO001
SELECT; REFRESH MATERIALIZED VIEW by_materialized_view
	
	
	SELECT 1
	ERROR PO001
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_routine_parent (id int PRIMARY KEY); CREATE TABLE by_routine (id int PRIMARY KEY, v int REFERENCES by_routine_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_routine_parent VALUES (1), (2); INSERT INTO by_routine VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE FUNCTION lent(v int DEFAULT probe(length(current_schema))) RETURNS int SECURITY DEFINER RETURN probe(v); CREATE AGGREGATE probes(int) (SFUNC = step, STYPE = int)
	CREATE FUNCTION
	CREATE AGGREGATE
SET app.armed = on; SET ROLE writing
	SET
	SET
SELECT lent()
	ERROR PW002
SELECT lent(v) FROM by_routine
	ERROR PO001
SELECT probes(v) FROM by_routine
	ERROR PW002
SELECT probes(v) OVER () FROM by_routine
	ERROR PW002
RESET ROLE
	RESET
	is_superuser = on
SET app.armed = off; SET ROLE owning
	SET
	SET
	is_superuser = off
CREATE TABLE by_partition_parent (id int PRIMARY KEY); CREATE TABLE by_partition (id int PRIMARY KEY, v int REFERENCES by_partition_parent ON UPDATE CASCADE ON DELETE SET DEFAULT)
	CREATE TABLE
	CREATE TABLE
INSERT INTO by_partition_parent VALUES (1), (2); INSERT INTO by_partition VALUES (1, 1)
	INSERT 0 2
	INSERT 0 1
CREATE TABLE by_partition_whole (id int NOT NULL, v int) PARTITION BY LIST (probe(v)); CREATE TABLE by_partition_part PARTITION OF by_partition_whole FOR VALUES IN (2)
	CREATE TABLE
	CREATE TABLE
SET app.armed = on; SET ROLE writing
	SET
	SET
INSERT INTO by_partition_whole SELECT 2, v + 1 FROM by_partition
	ERROR PW002
INSERT INTO by_partition_part SELECT 2, v + 1 FROM by_partition
	ERROR PW002
RESET ROLE
	RESET
	is_superuser = on
ALTER TABLE by_partition_whole ATTACH PARTITION by_partition FOR VALUES IN (1)
	ERROR PA003
DROP SCHEMA public CASCADE; DROP OWNED BY owning; DROP ROLE owning, writing
	DROP SCHEMA
	DROP OWNED
	DROP ROLE
