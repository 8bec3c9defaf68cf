package pgwire

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
)

func TestAnAddressHasOnlySoManyLoginsUnderWay(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		server, _ := secure(t)
		f := serveOnPipes(t, Config{TLS: server})
		began := time.Now()
		for range loginsAtOnce() {
			defer f.askForTLS().Close()
		}
		if waited := time.Since(began); waited != 0 {
			t.Errorf("the first logins waited for %v", waited)
		}
		defer f.askForTLS().Close()
		if waited := time.Since(began); waited != slowestLogin {
			t.Errorf("behind stalled logins, one more waited for %v", waited)
		}
	})
}

func TestStalledLoginsSlowOnlyTheirOwnAddress(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		pacer := loginPacer{addresses: map[netip.Addr]*clientAddress{}}
		var entered []*clientAddress
		// stall starts a login that never ends, and returns how long it waited for its turn.
		stall := func(client net.Addr) time.Duration {
			began := time.Now()
			address := pacer.enter(client)
			entered = append(entered, address)
			_, _ = address.awaitTurn(t.Context(), nil)
			return time.Since(began)
		}
		busy := &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}
		for range loginsAtOnce() {
			stall(busy)
		}
		if waited := stall(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 2)}); waited != 0 {
			t.Errorf("a login of another address waited for %v", waited)
		}
		if waited := stall(busy); waited != slowestLogin {
			t.Errorf("one more login of the busy address waited for %v", waited)
		}
		for _, address := range entered {
			address.leave()
		}
		if len(pacer.addresses) != 0 {
			t.Errorf("%d addresses without a connection are remembered", len(pacer.addresses))
		}
	})
}
