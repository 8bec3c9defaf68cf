package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/kv/memkv"
)

// The first row refers to the last, which is in a later batch.
func TestACopyMayReferToItsLaterRowsThroughPartitions(t *testing.T) {
	const rows = 17_000
	var data strings.Builder
	for id := 1; id <= rows; id++ {
		fmt.Fprintf(&data, "%d\t%d\n", id, rows)
	}
	for _, c := range []struct{ keyed, copied string }{{"people", "people_1"}, {"people_1", "people"}} {
		conn, err := pgconn.Connect(t.Context(), serve(t, memkv.New()).URL("admin"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close(t.Context())
		setup := fmt.Sprintf(`CREATE TABLE people (id int PRIMARY KEY, manager int) PARTITION BY RANGE (id);
			CREATE TABLE people_1 PARTITION OF people DEFAULT;
			ALTER TABLE %[1]s ADD FOREIGN KEY (manager) REFERENCES %[1]s`, c.keyed)
		if _, err := conn.Exec(t.Context(), setup).ReadAll(); err != nil {
			t.Fatal(err)
		}
		_, err = conn.CopyFrom(t.Context(), strings.NewReader(data.String()), "COPY "+c.copied+" FROM STDIN")
		if err != nil {
			t.Errorf("COPY %s, with a key on %s: %v", c.copied, c.keyed, err)
		}
	}
}
