package ship

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
)

// wire is one node's network. services[i] is node i+1.
type wire struct {
	self     base.Process
	services *[]*Service
}

func (w wire) Send(to base.NodeID, _ host.Class, _ host.Port, message []byte) {
	go (*w.services)[to-1].Receive(w.self, message)
}

// A node that has just restarted is the best executor before it can run SQL.
func TestAShipmentGoesToTheNextExecutorIfTheBestIsNotReady(t *testing.T) {
	processes := []base.Process{{Node: 1, Incarnation: 1}, {Node: 2, Incarnation: 1}}
	var services []*Service
	for _, self := range processes {
		up := func(base.Process) bool { return true }
		services = append(services, New(t.Context(), Config{
			Self: self, Host: host.Machine{}, Network: wire{self, &services}, Running: up, Working: up,
			Executor: func(passOver func(base.Process) bool) (base.Process, bool) {
				for _, candidate := range processes {
					if !passOver(candidate) {
						return candidate, true
					}
				}
				return base.Process{}, false
			},
		}))
	}
	if _, err := services[0].Ship(t.Context(), nil); !errors.Is(err, kv.ErrNoExecutor) {
		t.Errorf("with no node ready: %v", err)
	}
	services[1].Serve(func(context.Context, []byte) ([]byte, error) { return []byte("done"), nil })
	if reply, err := services[1].Ship(t.Context(), nil); string(reply) != "done" {
		t.Errorf("with the second node ready: %q, %v", reply, err)
	}
}
