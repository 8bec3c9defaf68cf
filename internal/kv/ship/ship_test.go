package ship

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
)

// wire is one node's network. It keeps its messages in order, as a sound link does. services[i] is node i+1.
type wire struct {
	self     base.Process
	services *[]*Service
	last     atomic.Pointer[chan struct{}] // closed once the latest message has arrived
}

func (w *wire) Send(to base.NodeID, _ host.Class, _ host.Port, message []byte) {
	arrived := make(chan struct{})
	earlier := w.last.Swap(&arrived)
	go func() {
		defer close(arrived)
		if earlier != nil {
			<-*earlier
		}
		(*w.services)[to-1].Receive(w.self, message)
	}()
}

// freshHost counts from the start of its test, whose time may be a fake one.
type freshHost struct {
	host.Machine
	began time.Time
}

func (h freshHost) Now() time.Duration { return time.Since(h.began) }

// twoServices returns those of two nodes, of which the first is the better executor.
func twoServices(t *testing.T) []*Service {
	processes := []base.Process{{Node: 1, Incarnation: 1}, {Node: 2, Incarnation: 1}}
	var services []*Service
	for _, self := range processes {
		up := func(base.Process) bool { return true }
		services = append(services, New(t.Context(), Config{
			Self: self, Host: freshHost{began: time.Now()}, Network: &wire{self: self, services: &services},
			Running: up, Working: up,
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
	return services
}

// A node that has just restarted is the best executor before it can run SQL.
func TestAShipmentGoesToTheNextExecutorIfTheBestIsNotReady(t *testing.T) {
	services := twoServices(t)
	if _, err := services[0].Ship(t.Context(), nil); !errors.Is(err, kv.ErrNoExecutor) {
		t.Errorf("with no node ready: %v", err)
	}
	services[1].Serve(func(context.Context, []byte) ([]byte, error) { return []byte("done"), nil })
	if reply, err := services[1].Ship(t.Context(), nil); string(reply) != "done" {
		t.Errorf("with the second node ready: %q, %v", reply, err)
	}
}

// Two executors would refuse each other's groups.
func TestACancelledShipmentSendsNoOtherToASecondExecutor(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		services := twoServices(t)
		services[0].Serve(func(ctx context.Context, _ []byte) ([]byte, error) {
			if host.Sleep(ctx, host.Machine{}, 500*time.Millisecond) != nil { // as for its witnesses
				return nil, kv.ErrNoExecutor
			}
			return []byte("first"), nil
		})
		services[1].Serve(func(context.Context, []byte) ([]byte, error) { return []byte("second"), nil })
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := services[1].Ship(ctx, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the cancelled one: %v", err)
		}
		if reply, err := services[1].Ship(t.Context(), nil); string(reply) != "first" {
			t.Errorf("the next one: %q, %v", reply, err)
		}
		time.Sleep(time.Minute) // for the services' tasks to end
	})
}

func TestADrainedExecutorAnswersAllThatItRunsAndStartsNoMore(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		services := twoServices(t)
		services[0].Serve(func(ctx context.Context, request []byte) ([]byte, error) {
			if takes, _ := time.ParseDuration(string(request)); host.Sleep(ctx, host.Machine{}, takes) != nil {
				return []byte("withdrawn"), nil
			}
			return []byte("committed"), nil
		})
		services[1].Serve(func(context.Context, []byte) ([]byte, error) { return []byte("elsewhere"), nil })
		replies := make(chan string, 3)
		ship := func(takes string) {
			reply, _ := services[1].Ship(t.Context(), []byte(takes))
			replies <- string(reply)
		}
		go ship("1s")
		go ship("1h")
		synctest.Wait()
		if err := services[0].Drain(t.Context()); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		ship("0s")
		for _, want := range []string{"committed", "withdrawn", "elsewhere"} {
			if got := <-replies; got != want {
				t.Errorf("a reply is %q, not %q", got, want)
			}
		}
	})
}
