# Foreign keys and AFTER triggers do their work in the order of the rows, and for one row in the order of their names.
CREATE TABLE accounts (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE)
	CREATE TABLE
CREATE TABLE notes (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE SET NULL)
	CREATE TABLE
INSERT INTO accounts SELECT generate_series(1, 6)
	INSERT 0 6

# A new row is checked before a later deletion of the same statement could cascade to it.
WITH closed AS (DELETE FROM accounts WHERE id = 1) INSERT INTO entries VALUES (7, 1)
	ERROR 23503 entries_account_fkey
WITH closed AS (DELETE FROM accounts WHERE id = 1) INSERT INTO notes VALUES (7, 1)
	ERROR 23503 notes_account_fkey
WITH moved AS (UPDATE accounts SET id = 11 WHERE id = 1) INSERT INTO entries VALUES (7, 1)
	ERROR 23503 entries_account_fkey
WITH closed AS (DELETE FROM accounts WHERE id = 1) INSERT INTO entries SELECT n, 1 FROM generate_series(1, 17000) n
	ERROR 23503 entries_account_fkey
WITH closed AS (DELETE FROM accounts WHERE id = 1) INSERT INTO entries VALUES (7, 2)
	INSERT 0 1
WITH closed AS (DELETE FROM accounts WHERE id = 3) UPDATE entries SET account = 3
	ERROR 23503 entries_account_fkey
WITH made AS (INSERT INTO entries VALUES (8, 3) RETURNING account) DELETE FROM accounts WHERE id IN (TABLE made)
	ERROR 23503 entries_account_fkey
TABLE entries
	id:int4 | account:int4
	7 | 2
	SELECT 1
CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE)
	CREATE TABLE
INSERT INTO tree VALUES (1, NULL), (2, NULL)
	INSERT 0 2
WITH first AS (DELETE FROM tree WHERE id = 1 RETURNING id), last AS (DELETE FROM tree WHERE id = 2) INSERT INTO tree SELECT 5, 2 FROM first
	ERROR 23503 tree_parent_fkey
TABLE tree
	id:int4 | parent:int4
	1 | NULL
	2 | NULL
	SELECT 2

# A trigger whose name sorts before RI_ConstraintTrigger comes before the cascade, and any other after it.
CREATE TABLE log (n serial, said text)
	CREATE TABLE
CREATE FUNCTION count_entries() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN \
  INSERT INTO log (said) SELECT concat_ws(' ', tg_name, old.id, count(*)) FROM entries; RETURN NULL; END$$
	CREATE FUNCTION
CREATE TRIGGER "Archive" AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION count_entries()
	CREATE TRIGGER
CREATE TRIGGER tidy AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION count_entries()
	CREATE TRIGGER
INSERT INTO entries VALUES (14, 4), (15, 5), (16, 6)
	INSERT 0 3
DELETE FROM accounts WHERE id >= 4
	DELETE 3
SELECT said FROM log ORDER BY n
	said:text
	Archive 4 4
	tidy 4 3
	Archive 5 3
	tidy 5 2
	Archive 6 2
	tidy 6 1
	SELECT 6
TRUNCATE log
	TRUNCATE TABLE

# So only such a trigger can supply a parent that is missing.
CREATE FUNCTION open_account() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO accounts VALUES (new.account); RETURN NULL; END$$
	CREATE FUNCTION
CREATE TRIGGER supply AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION open_account()
	CREATE TRIGGER
INSERT INTO entries VALUES (20, 20), (21, 21)
	ERROR 23503 entries_account_fkey
ALTER TRIGGER supply ON entries RENAME TO "1_supply"
	ALTER TRIGGER
INSERT INTO entries VALUES (20, 20), (21, 21)
	INSERT 0 2

# A trigger for each statement fires once for a statement and its cascades.
CREATE FUNCTION count_gone() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN \
  INSERT INTO log (said) SELECT concat_ws(' ', tg_table_name, count(*)) FROM gone; RETURN NULL; END$$
	CREATE FUNCTION
CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN \
  INSERT INTO log (said) VALUES (concat_ws(' ', tg_when, tg_level, tg_op, old.id)); RETURN NULL; END$$
	CREATE FUNCTION
CREATE TRIGGER counted AFTER DELETE ON tree REFERENCING OLD TABLE AS gone FOR EACH STATEMENT EXECUTE FUNCTION count_gone()
	CREATE TRIGGER
CREATE TRIGGER early BEFORE DELETE OR UPDATE ON tree FOR EACH STATEMENT EXECUTE FUNCTION say()
	CREATE TRIGGER
CREATE TRIGGER late AFTER DELETE OR UPDATE ON tree FOR EACH STATEMENT EXECUTE FUNCTION say()
	CREATE TRIGGER
CREATE TRIGGER each_row AFTER DELETE OR UPDATE ON tree FOR EACH ROW EXECUTE FUNCTION say()
	CREATE TRIGGER
INSERT INTO tree VALUES (3, 2), (4, 3), (6, 7), (7, NULL)
	INSERT 0 4
DELETE FROM tree WHERE id = 2
	DELETE 1
SELECT said FROM log ORDER BY n
	said:text
	BEFORE STATEMENT DELETE
	AFTER ROW DELETE 2
	AFTER ROW DELETE 3
	AFTER ROW DELETE 4
	tree 3
	AFTER STATEMENT DELETE
	SELECT 6
TRUNCATE log
	TRUNCATE TABLE

# A row whose own key changes is not taken for an orphan while its parent's cascade is still to come.
DROP TABLE tree
	DROP TABLE
CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree ON UPDATE CASCADE)
	CREATE TABLE
CREATE TRIGGER each_row AFTER UPDATE ON tree FOR EACH ROW EXECUTE FUNCTION say()
	CREATE TRIGGER
INSERT INTO tree VALUES (6, 7), (7, NULL)
	INSERT 0 2
UPDATE tree SET id = id + 100
	UPDATE 2
TABLE tree
	id:int4 | parent:int4
	106 | 107
	107 | NULL
	SELECT 2
SELECT said FROM log ORDER BY n
	said:text
	AFTER ROW UPDATE 6
	AFTER ROW UPDATE 7
	AFTER ROW UPDATE 106
	SELECT 3

# Nor if that cascade is several levels away.
CREATE TABLE chain (id int PRIMARY KEY, parent int REFERENCES chain ON DELETE CASCADE)
	CREATE TABLE
CREATE TABLE tags (id int PRIMARY KEY, link int REFERENCES chain ON DELETE SET NULL)
	CREATE TABLE
INSERT INTO chain VALUES (1, NULL), (2, 1)
	INSERT 0 2
INSERT INTO tags VALUES (1, 2)
	INSERT 0 1
WITH gone AS (DELETE FROM chain WHERE id = 1) UPDATE tags SET id = 11
	UPDATE 1
TABLE tags
	id:int4 | link:int4
	11 | NULL
	SELECT 1

# Of an upsert or a MERGE, the triggers for each statement come in the order INSERT, UPDATE, DELETE, and then in reverse.
CREATE TRIGGER early BEFORE INSERT OR UPDATE OR DELETE ON tags FOR EACH STATEMENT EXECUTE FUNCTION say()
	CREATE TRIGGER
CREATE TRIGGER late AFTER INSERT OR UPDATE OR DELETE ON tags FOR EACH STATEMENT EXECUTE FUNCTION say()
	CREATE TRIGGER
TRUNCATE log
	TRUNCATE TABLE
INSERT INTO tags VALUES (11) ON CONFLICT (id) DO UPDATE SET link = NULL
	INSERT 0 1
MERGE INTO tags USING (VALUES (1)) v (n) ON id = n WHEN MATCHED AND n > 1 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n) WHEN MATCHED THEN UPDATE SET link = NULL
	MERGE 1
SELECT said FROM log ORDER BY n
	said:text
	BEFORE STATEMENT INSERT
	BEFORE STATEMENT UPDATE
	AFTER STATEMENT UPDATE
	AFTER STATEMENT INSERT
	BEFORE STATEMENT INSERT
	BEFORE STATEMENT UPDATE
	BEFORE STATEMENT DELETE
	AFTER STATEMENT DELETE
	AFTER STATEMENT UPDATE
	AFTER STATEMENT INSERT
	SELECT 10
