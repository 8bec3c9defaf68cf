package node

import (
	"errors"
	"net/http"
	"testing"

	"regionfast/internal/server/admin"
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
