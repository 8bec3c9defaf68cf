package preauth

import (
	"net"
	"testing"
)

type visitor struct {
	from   byte
	closed bool
}

func (v *visitor) Close() error         { v.closed = true; return nil }
func (v *visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, v.from), Port: 1} }

func TestAFloodFromOneAddressPushesOutOnlyItsOwn(t *testing.T) {
	var set Set
	honest, first := &visitor{from: 1}, &visitor{from: 2}
	set.Enter(honest)
	leave := set.Enter(first)
	for range 3 * Size {
		set.Enter(&visitor{from: 2})
	}
	leave()
	if honest.closed || !first.closed || set.waiting.Len() != Size {
		t.Errorf("closed: the honest one %v, the flood's first %v; %d wait", honest.closed, first.closed, set.waiting.Len())
	}
}
