package transport

import (
	"testing"

	"regionfast/internal/base/host"
)

// Two processes run from copies of node 2's folder. Whichever first takes part after the other was met, stays.
func TestARunIsTurnedAwayOnceALaterOneHasTakenPart(t *testing.T) {
	for _, laterTakesPart := range []bool{false, true} {
		a := startNode(t, 1, options{run: 1})
		outdated := make(chan error, 64)
		start := func(run uint32) *testNode {
			n := startNode(t, 2, options{run: run, configure: func(n *Network) {
				n.cfg.Outdated = func(why error) { outdated <- why }
			}})
			n.members.Merge(a.member)
			return n
		}
		heard := func(n *testNode, class host.Class, port host.Port) bool {
			delivered := false
			eventually(t, "it is heard or turned away", func() bool {
				n.Send(1, class, port, []byte{1})
				for len(a.inbox) > 0 {
					d := <-a.inbox
					delivered = delivered || d.from == n.cfg.Self && d.port == port
				}
				return delivered || len(outdated) > 0
			})
			return delivered
		}
		earlier := start(7)
		heard(earlier, host.Control, host.ShardPort)
		later := start(8)
		port := host.ClockPort
		if laterTakesPart {
			port = host.ShardPort
		}
		heard(later, host.Live, port)
		later.stop()
		if heard(earlier, host.Bulk, host.ShardPort+1) == laterTakesPart {
			t.Errorf("the later run took part: %t, and so was the earlier heard again", laterTakesPart)
		}
	}
}
