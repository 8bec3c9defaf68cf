package node

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"regionfast/internal/server/admin"
	"regionfast/internal/server/core"
)

func TestAProxyHearsOfADrainBeforeAnyClientIsTurnedAway(t *testing.T) {
	t.Parallel()
	n := waitingNodes(t, "a")[0]
	_, err := n.admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	const check = "/health/ready?draining=404"
	n.awaitHTTP(check)
	answers := func(path string, want int) error {
		if status, body := get(plainClient, "http://"+n.HTTP+path); status != want {
			return errors.New(body)
		}
		return nil
	}
	drained := make(chan error)
	go func() { drained <- n.admin().Drain(t.Context(), admin.DrainRequest{Force: true}) }()
	eventually(t, func() error { return answers(check, http.StatusNotFound) })
	n.expect("SELECT 1", "1")

	ok(t, <-drained)
	ok(t, answers(check, http.StatusNotFound))
	ok(t, answers("/health/ready", http.StatusServiceUnavailable))
}

// After a 503 the example's HAProxy cuts all of a node's sessions, even those that are in a transaction or hold a lock.
func TestANodeThatIsSickOrSendsClientsAwayLetsAProxyKeepItsSessions(t *testing.T) {
	for check, want := range map[string]int{
		"/health/ready?draining=404": http.StatusNotFound, "/health/ready": http.StatusServiceUnavailable,
	} {
		for _, reception := range []core.Reception{core.NoNewClients, core.Leave} {
			answer := httptest.NewRecorder()
			answerReception(answer, httptest.NewRequest(http.MethodGet, check, nil), reception, "")
			if answer.Code != want {
				t.Errorf("%s gives %d for reception %d, and not %d", check, answer.Code, reception, want)
			}
		}
	}
}
