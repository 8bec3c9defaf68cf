# A row that breaks a NOT VALID foreign key is not checked again for a change of its own key.
CREATE TABLE parent (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE child (id int PRIMARY KEY, parent int)
	CREATE TABLE
INSERT INTO child VALUES (1, 7)
	INSERT 0 1
ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES parent NOT VALID
	ALTER TABLE
UPDATE child SET id = 2
	UPDATE 1
