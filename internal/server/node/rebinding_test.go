package node

import (
	"net/http"
	"testing"
)

func TestANodeWithoutCertificatesIgnoresRequestsForOtherSites(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	for host, want := range map[string]int{"evil.example:80": 403, "localhost:7480": 200, n.HTTP: 200} {
		request, err := http.NewRequestWithContext(t.Context(), "GET", "http://"+n.HTTP+"/api/report", nil)
		ok(t, err)
		request.Host = host
		response, err := http.DefaultClient.Do(request)
		ok(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("for %s it answers %s", host, response.Status)
		}
	}
}
