package node

import (
	"fmt"
	"testing"

	"regionfast/internal/server/admin"
)

func TestEveryNodeShowsARangesLoad(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	nodes[0].awaitReady().run("CREATE TABLE busy (id int PRIMARY KEY)")
	const loaded = "SELECT sum(requests_per_second) > 0 FROM regionfast.ranges WHERE table_name = 'busy'"
	for _, n := range nodes {
		eventually(t, func() error {
			if _, err := n.query("SELECT count(*) FROM busy WHERE id = 1"); err != nil {
				return err
			}
			if got, err := n.query(loaded); got != "t" {
				return fmt.Errorf("%s: got %q, %v", loaded, got, err)
			}
			return nil
		})
	}
}
