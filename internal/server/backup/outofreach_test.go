package backup

import (
	"context"
	"encoding/json"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base/codec"
	"regionfast/internal/network/transport"
)

// partlyCold is a store of which one file is in cold storage.
type partlyCold struct {
	store
	cold string
}

func (s partlyCold) read(ctx context.Context, name string) ([]byte, error) {
	if name == s.cold {
		return nil, errCold
	}
	return s.store.read(ctx, name)
}

// The archive runs from 10 to 60 s, and the second backup is from 40 s.
func TestAnOldSegmentInColdStorageStopsNoLaterTime(t *testing.T) {
	a := archiveWithClock(t, 0)
	backedUp(t, a, 2, 0, 40)
	names, err := a.segments(t.Context(), 0)
	ok(t, err)
	a.store = partlyCold{a.store, names[0].String()}
	_, err = countChanges(t, a, Moment{LSN: second(50)})
	ok(t, err)

	if n, err := countChanges(t, a, Moment{Wall: noon.Add(50 * time.Second)}); n != 10 || err != nil {
		t.Errorf("it replays %d changes: %v", n, err)
	}
	if n, err := countChanges(t, a, Moment{Wall: noon.Add(11 * time.Second)}); err == nil {
		t.Errorf("it replays %d changes of a cold segment", n)
	}
}

// The node that is cut off ends the tries itself, so that the test need not wait for retryFor.
func TestAnArchiverStartsAtAFallbackIfItsNodeIsCutOff(t *testing.T) {
	const mostTries, askedAgain = 3, "the node that is cut off is asked again and again"
	var tries atomic.Int32
	refuse := transport.Answerer(func(context.Context, []byte) []byte {
		if tries.Add(1) > mostTries {
			return codec.Append(nil, &message{problem: askedAgain})
		}
		return codec.Append(nil, &message{problem: "this node is cut off", passing: true})
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	ok(t, err)
	accept := func(context.Context, transport.Caller, string, json.RawMessage) (any, error) { return refuse, nil }
	defer transport.Serve(listener, nil, accept).Close()

	sound := newFragile(t)
	archiver := sound.archiver(newPlace(t))
	archiver.Fallbacks = []string{sound.address}
	archiver.Node, err = Dial(t.Context(), transport.Dialer{}, listener.Addr().String())
	ok(t, err)
	defer archiver.Node.Close()

	_, err = archiver.begin(t.Context())
	ok(t, err)
}
