package node

import (
	"errors"
	"net"
	"testing"

	"regionfast/internal/check/knownbug"
)

// emptiedNode starts a node with two other addresses in --join, at which nothing answers. If they are cut off they take
// connections, and otherwise refuse them.
func emptiedNode(t *testing.T, cutOff bool) *testNode {
	n := newTestNode(t, "east")
	n.Join = []string{n.Listen, n.ip + ":17401", n.ip + ":17402"}
	for _, address := range n.Join[1:] {
		if cutOff {
			silent, err := net.Listen("tcp", address)
			ok(t, err)
			t.Cleanup(func() { silent.Close() })
		}
	}
	return n.start().awaitHTTP("/health/live")
}

func TestInitFoundsNothingOnANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	_, err := emptiedNode(t, true).admin().Init(t.Context())
	fails(t, err, "nothing was changed")
}

func TestInitFoundsNothingWhileTheOtherNodesAreDown(t *testing.T) {
	t.Parallel()
	var symptom error
	if _, err := emptiedNode(t, false).admin().Init(t.Context()); err == nil {
		symptom = errors.New("it has founded a cluster, which may be a second one")
	}
	knownbug.Expect(t, "second-init", symptom)
}
