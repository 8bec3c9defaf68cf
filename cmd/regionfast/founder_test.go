package main

import (
	"strings"
	"testing"

	"regionfast/internal/server/admin"
)

// testLostFounder kills the first node at the first sign that the cluster is there: init returns, or a write is acknowledged.
func testLostFounder(t *testing.T, binary string) {
	for _, sign := range []string{"init", "write"} {
		t.Run(sign, func(t *testing.T) {
			t.Parallel()
			nodes := []*machine{newMachine(t, "a"), newMachine(t, "b"), newMachine(t, "c")}
			founder, other := nodes[0], nodes[1]
			for _, m := range nodes {
				m.join = strings.Join([]string{nodes[0].address(), nodes[1].address(), nodes[2].address()}, ",")
				m.start(binary)
			}
			for _, m := range nodes {
				await(t, func() error {
					if _, err := m.query("SELECT 1"); !strings.Contains(err.Error(), "regionfast init") {
						return err
					}
					return nil
				})
			}
			initialised := make(chan error, 1)
			go func() {
				_, err := admin.Client{Address: founder.address()}.Init(t.Context(), admin.InitRequest{})
				initialised <- err
			}()
			const create = "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)"
			if sign == "init" {
				must(t, <-initialised)
			} else {
				founder.awaitAnswer(create, "")
			}
			must(t, founder.process.Process.Kill())
			if sign == "init" {
				other.awaitAnswer(create, "")
			}
			other.awaitAnswer("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", "")
			nodes[2].awaitAnswer("SELECT count(*) FROM t", "1")
		})
	}
}
