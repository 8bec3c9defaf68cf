package node

import (
	"fmt"
	"sync"
	"testing"
)

// The rows are in another order than their index, and the workers claim one or several at a time.
func TestWorkersOnAllNodesDoEachJobOnce(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	nodes[0].run(`CREATE TABLE jobs (id uuid PRIMARY KEY, due int, done int); CREATE INDEX ON jobs (due) WHERE done = 0;
		INSERT INTO jobs SELECT gen_random_uuid(), i, 0 FROM generate_series(1, 900) i`)
	var workers sync.WaitGroup
	for i := range 9 {
		s := nodes[i%3].openSession()
		claim := fmt.Sprintf(`UPDATE jobs SET done = done + 1
			WHERE id IN (SELECT id FROM jobs WHERE done = 0 ORDER BY due LIMIT %d FOR UPDATE SKIP LOCKED)`, 1+i/3)
		workers.Go(func() {
			for tag, code := "", ""; tag != "UPDATE 0"; {
				s.ends("BEGIN", "")
				if tag, code = s.try(claim); code != "" {
					t.Errorf("a claim has failed with %s", code)
					return
				}
				s.ends("COMMIT", "")
			}
		})
	}
	workers.Wait()
	nodes[1].expect("SELECT count(*) FROM jobs WHERE done = 1", "900")
}
