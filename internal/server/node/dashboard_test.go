package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionfast/internal/network/certs"
)

// startPrometheus has a real Prometheus scrape a node, and returns its address.
func startPrometheus(t *testing.T, program string, n *testNode) string {
	dir, address := t.TempDir(), freshAddress(t)+":19090"
	config := fmt.Sprintf(`{global: {scrape_interval: 1s},
		scrape_configs: [{job_name: regionfast, static_configs: [{targets: [%q]}]}]}`, n.HTTP)
	ok(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(strings.ReplaceAll(config, "\t", " ")), 0o600))
	server := exec.CommandContext(t.Context(), program, "--web.listen-address", address,
		"--config.file", filepath.Join(dir, "prometheus.yml"), "--storage.tsdb.path", filepath.Join(dir, "data"))
	ok(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the end of the test has killed it
	return address
}

// askPrometheus returns an error unless a query gives a number.
func askPrometheus(address, query string) error {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return err
	}
	if len(reply.Data.Result) == 0 || reply.Data.Result[0].Value[1] == "NaN" {
		return fmt.Errorf("%s gives no data: %+v", query, reply)
	}
	return nil
}

func TestEachQueryOfTheDashboardGivesData(t *testing.T) {
	program, err := exec.LookPath("prometheus")
	if err != nil {
		t.Skip("this test needs Prometheus")
	}
	t.Parallel()
	var dashboard struct {
		Panels []struct {
			Title, Type string
			Targets     []struct{ Expr string }
		}
	}
	text, err := os.ReadFile("../../../docs/deploy/grafana.json")
	ok(t, err)
	ok(t, json.Unmarshal(text, &dashboard))

	n := newTestNode(t, "east")
	n.Certs = t.TempDir()
	ok(t, certs.CreateAuthority(n.Certs, time.Hour))
	ok(t, certs.CreateNode(n.Certs, n.Certs, []string{n.ip}, time.Hour))
	ok(t, certs.CreateClient(n.Certs, n.Certs, "admin", time.Hour))
	n.start().awaitReady()
	login := []string{"sslcert=" + n.Certs + "/client.admin.crt", "sslkey=" + n.Certs + "/client.admin.key"}
	_, err = n.query("CREATE TABLE t (id int)", login...)
	ok(t, err)
	prometheus := startPrometheus(t, program, n)

	for _, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 && panel.Type != "row" {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			query := strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")
			eventually(t, func() error {
				if askPrometheus(prometheus, query) == nil {
					return nil
				}
				// Some series begin with the first slow statement, or the first error.
				_, err := n.query("BEGIN; INSERT INTO t SELECT 1 FROM pg_sleep(0.25); COMMIT; SELECT 1/0", login...)
				fails(t, err, "division by zero")
				return askPrometheus(prometheus, query)
			})
		}
	}
}
