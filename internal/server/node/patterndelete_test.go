package node

import "testing"

func TestADeleteByAKeysLastLetterFinishesBesideInserts(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE log (id text PRIMARY KEY)", "INSERT INTO log SELECT g || 'y' FROM generate_series(1, 3000) g")
	deleter, writer := n.openSession(), n.openSession("SET lock_timeout = '10s'", "INSERT INTO log VALUES ('x')")
	deleter.ends("BEGIN; DELETE FROM log WHERE id LIKE '%x'", "")
	t.Log("the insert got", <-writer.later("INSERT INTO log VALUES ('y')")) // a fence would keep it out
	expectKnownAnswer(t, "TV8", <-deleter.later("COMMIT"), "COMMIT", "40001")
}
