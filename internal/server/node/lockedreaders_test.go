package node

import "testing"

// Its commit asks for its locks again, and so meets the schema change.
func TestAHolderThatWritesNothingOutlastsAChangeThatLeavesItsRow(t *testing.T) {
	n := nodeWithRows(t)
	for _, c := range []struct{ change, code string }{
		{"CREATE INDEX ON rows (v)", ""},
		{"ALTER TABLE rows ADD note text", ""},
		{"TRUNCATE rows", "40001"},
		{"ALTER TABLE rows RENAME TO old; CREATE TABLE rows AS TABLE old; DROP TABLE old", "40001"},
	} {
		n.run("INSERT INTO rows VALUES (1), (2), (3) ON CONFLICT DO NOTHING")
		holders := []openSession{
			n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE"),
			n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2 FOR SHARE"),
			n.openSession("BEGIN", "SELECT FROM rows WHERE id = 3 FOR KEY SHARE"),
		}
		n.openSession(c.change)
		t.Log(c.change)
		for _, holder := range holders {
			holder.ends("COMMIT", c.code)
		}
	}
}
