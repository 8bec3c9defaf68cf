package node

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"regionfast/internal/network/certs"
)

func TestANodeIsNotReadyWhileItsCertificateHasRunOut(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east")
	n.Certs = t.TempDir()
	ok(t, certs.CreateAuthority(n.Certs, time.Hour))
	renew := func(lifetime time.Duration) { ok(t, certs.CreateNode(n.Certs, n.Certs, []string{n.ip}, lifetime)) }
	renew(time.Hour)
	n.start().awaitReady()
	shows := func(line string) bool {
		_, page := get(plainClient, "http://"+n.HTTP+"/metrics?scope=node")
		return strings.Contains(page, "\n"+line+"\n")
	}
	const condition = `regionfast_condition{kind="certificate expired"} `

	// A busy machine may not load a brief certificate before it runs out, and then keeps the one that it had.
	for lifetime := 3 * time.Second; !shows(condition + "1"); lifetime *= 2 {
		if lifetime > patience {
			t.Fatal("the node has not noticed that its certificate ran out")
		}
		renew(lifetime)
		time.Sleep(lifetime + time.Second)
	}
	status, body := get(plainClient, "http://"+n.HTTP+"/health/ready")
	if status != http.StatusServiceUnavailable || !strings.Contains(body, "certificate") || !shows("regionfast_ready 0") {
		t.Errorf("the node counts as ready, or does not say why not: %d %s", status, body)
	}

	renew(time.Hour)
	n.awaitReady()
	eventually(t, func() error {
		if !shows(condition + "0") {
			return errors.New("the condition has outlasted the renewal")
		}
		return nil
	})
}
