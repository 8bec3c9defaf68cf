package node

import (
	"errors"
	"net"
	"path/filepath"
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

func TestASecondClusterStopsOnceTheFirstIsBack(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c")
	_, err := nodes[0].admin().Init(t.Context())
	ok(t, err)
	nodes[0].awaitReady().awaitSettled(3)
	nodes[0].expect("CREATE TABLE t AS SELECT 'first' AS v", "")
	for _, n := range nodes {
		n.cancel()
	}
	for _, n := range nodes {
		ok(t, n.exit())
	}
	emptied := nodes[2]
	own := emptied.Data
	emptied.Data = filepath.Join(t.TempDir(), "empty")
	_, err = emptied.start().awaitHTTP("/health/live").admin().Init(t.Context())
	ok(t, err)
	emptied.awaitReady().expect("CREATE TABLE t AS SELECT 'second' AS v", "")

	nodes[0].start() // alone, so that the only seed that answers it is of the other cluster
	fails(t, emptied.exit(), "second cluster")
	fails(t, emptied.start().exit(), "second cluster")
	nodes[1].start()
	nodes[0].awaitReady().expect("SELECT v FROM t", "first")

	join := emptied.Join
	emptied.Join = nil
	emptied.start().awaitReady().expect("SELECT v FROM t", "second")
	emptied.stop()
	emptied.Data = own
	emptied.Join = join
	emptied.start().awaitReady().expect("SELECT v FROM t", "first")
}
