package subscription_test

import "testing"

func TestATableWithNoKeyTakesSwapsAndABusyRow(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both(`CREATE TABLE seats (seat int UNIQUE, who text); ALTER TABLE seats REPLICA IDENTITY FULL;
		CREATE TABLE counts (id int, n int); CREATE INDEX ON counts (id); ALTER TABLE counts REPLICA IDENTITY FULL`)
	p.from.must(`INSERT INTO seats VALUES (1, 'a'), (2, NULL); INSERT INTO counts SELECT generate_series(1, 50000), 0;
		CREATE PUBLICATION p FOR ALL TABLES`)
	p.subscribe()
	p.to.must("CREATE PUBLICATION onward FOR TABLE counts")
	p.from.must(`UPDATE seats SET seat = 0 WHERE seat = 1; UPDATE seats SET seat = 1 WHERE seat = 2;
		UPDATE seats SET seat = 2 WHERE seat = 0`)
	p.compare("seats")
	p.from.must("DO $$BEGIN FOR i IN 1..600 LOOP UPDATE counts SET n = i WHERE id = 1; END LOOP; END$$")
	p.compare("counts")
}
