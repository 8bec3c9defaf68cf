package route

import (
	"context"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
)

type deafNetwork struct{}

func (deafNetwork) Send(base.NodeID, host.Class, host.Port, []byte) {}

// A direct prepare may wait for the gateway's beat, while its abort leaves with the proxy's.
func TestAnAbortOnAnyOtherPathMayOvertakeItsPrepare(t *testing.T) {
	for _, vias := range [][2]base.NodeID{{0, 0}, {7, 7}, {7, 0}, {0, 7}, {7, 8}} {
		var ranges directory.Map
		ranges.Learn(&directory.Entry{
			Descriptor: &directory.Descriptor{ID: 1, Span: base.Everything}, Leased: true, Publisher: base.Process{Node: 2},
		})
		via := vias[0]
		r := New(Config{
			Host: host.Machine{}, Network: deafNetwork{}, Directory: &ranges,
			Running: func(base.Process) bool { return true },
			Proxy:   func(*directory.Entry) base.NodeID { return via },
			SendVia: func(_, _ base.NodeID, _ host.Class, _ host.Port, _ []byte) {},
		})
		prepare := NewCall(rpc.Prepare)
		prepare.Flags = rpc.ByProxy
		prepare.Items = []rpc.Item{{Key: "a"}}
		if err := r.start(context.Background(), prepare); err != nil {
			t.Fatal(err)
		}
		r.abandon(prepare)
		via = vias[1]
		if got := r.MayOvertake(prepare); got != (vias[0] != vias[1]) {
			t.Errorf("with the proxies %v, MayOvertake is %v", vias, got)
		}
	}
}
