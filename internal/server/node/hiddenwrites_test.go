package node

import "testing"

// The STABLE function reads 40 MB, which has the reads condensed while the other function's inserts are hidden from it.
func TestInsertsThatAreHiddenFromALargeReaderStillCommit(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession(
		"CREATE TABLE documents (id int PRIMARY KEY, body text); CREATE TABLE seen (id int PRIMARY KEY)",
		// One row at a time, since under the race detector a commit of them all can take too long to prepare.
		"DO $$ BEGIN FOR id IN 1..40 LOOP INSERT INTO documents VALUES (id, repeat('x', 1000000)); COMMIT; END LOOP; END $$",
		"CREATE TABLE ids AS SELECT generate_series(1, 40) AS id",
		`CREATE FUNCTION note(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN
			IF NOT EXISTS (SELECT FROM seen WHERE id = x) THEN INSERT INTO seen VALUES (x); END IF;
			RETURN 1; END'`,
		`CREATE FUNCTION measure(x int) RETURNS int LANGUAGE plpgsql STABLE AS 'DECLARE size int; BEGIN
			SELECT length(body) INTO size FROM documents WHERE id = x;
			PERFORM FROM seen WHERE id = -x;
			RETURN size; END'`,
		"SELECT sum(note(id) + measure(id)) FROM ids")
	n.expect("SELECT count(*) FROM seen", "40")
}
