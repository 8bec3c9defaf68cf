package pgwire

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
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

// The client has one core, on which each hello takes 5 ms. It keeps 200 logins waiting, and gives each of them up after
// 250 ms under way. With 64 at once none would get in.
func TestASlowClientIsInvitedOnlyToTheLoginsThatItCanFinish(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const hello = 5 * time.Millisecond
		pacer := loginPacer{atOnce: 64, addresses: map[netip.Addr]*clientAddress{}}
		address := pacer.enter(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)})
		core := make(chan struct{}, 1)
		var timely, late atomic.Int64
		crowd := func(cost time.Duration) {
			var clients sync.WaitGroup
			end := time.Now().Add(5 * time.Second)
			for range 200 {
				clients.Go(func() {
					for time.Now().Before(end) {
						done, err := address.awaitTurn(t.Context(), nil)
						if err != nil {
							return
						}
						i := address.invite()
						core <- struct{}{}
						time.Sleep(cost)
						<-core
						if i.lead = time.Since(i.at); i.lead < slowestLogin {
							timely.Add(1)
							address.noteLogin(i)
						} else {
							late.Add(1)
						}
						done()
					}
				})
			}
			clients.Wait()
		}
		crowd(hello)
		if timely.Load() < 900 || late.Load() > 100 {
			t.Errorf("%d logins were in time and %d late, where the client's core allows 1,000", timely.Load(), late.Load())
		}
		crowd(hello / 10)
		if address.logins.limit != 64 {
			t.Errorf("a client that is quick again gets %d logins at once", address.logins.limit)
		}
	})
}

// A pool dials 300 connections at once, and the node can log in 200 a second. A login takes 200 ms from its invitation.
func TestNoLoginBeginsThatWouldEndJustAfterItsClientsSecond(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const takes = 200 * time.Millisecond
		pacer := loginPacer{atOnce: 40, addresses: map[netip.Addr]*clientAddress{}}
		address := pacer.enter(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)})
		began := time.Now()
		var timely, wasted, patient atomic.Int64
		var clients sync.WaitGroup
		for range 300 {
			clients.Go(func() {
				done, err := address.awaitTurn(t.Context(), nil)
				if err != nil {
					t.Error(err)
					return
				}
				defer done()
				switch age := time.Since(began); {
				case age+takes < time.Second:
					timely.Add(1)
				case age <= time.Second:
					wasted.Add(1)
				default:
					patient.Add(1)
				}
				time.Sleep(takes)
			})
		}
		clients.Wait()
		if took := time.Since(began); timely.Load() != 160 || wasted.Load() != 0 || took > 2*time.Second {
			t.Errorf("%d were in time, %d were wasted, and %d patient ones took %v", timely.Load(), wasted.Load(), patient.Load(), took)
		}
	})
}
