package transport

import (
	"context"
	"encoding/json"
	"net"
	"testing"

	"regionfast/internal/base/version"
)

func TestAnOlderCallersStreamEndsWhenTheVersionRises(t *testing.T) {
	const next = version.Newest + 1
	gate := version.NewGate(version.Config{Stored: version.Newest, Newest: next, Store: func(version.Version) error { return nil }})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := Serve(listener, nil, func(context.Context, Caller, string, json.RawMessage) (any, error) {
		return Answerer(func(_ context.Context, request []byte) []byte {
			if string(request) == "slow" { // the version rises while it is being answered
				_ = gate.Learn(next)
			} else if gate.Allows(next) {
				t.Error("a request is acted on after the rise")
			}
			return request
		}), nil
	})
	defer server.Close()
	server.Attach(NewNetwork(Config{Gate: gate}))
	open := func() (*Stream, error) { return Dialer{}.Open(t.Context(), listener.Addr().String(), "echo") }
	busy, idle := must(open()), must(open())
	defer busy.Close()
	defer idle.Close()

	must(busy.Ask(t.Context(), []byte("early")))
	if _, err := busy.Ask(t.Context(), []byte("slow")); err == nil {
		t.Error("it is sent a reply that may be of the new version")
	}
	if _, err := idle.Ask(t.Context(), []byte("late")); err == nil {
		t.Error("it is answered after the rise")
	}
	if _, err := open(); ReasonOf(err) != Incompatible {
		t.Errorf("a new stream gets %v", err)
	}
}
