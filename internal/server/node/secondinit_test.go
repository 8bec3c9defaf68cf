package node

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/network/certs"
	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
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
	_, err := emptiedNode(t, true).admin().Init(t.Context(), admin.InitRequest{})
	fails(t, err, "nothing was changed")
}

// A script that sets up a machine again may give it other certificates too, or none. The cluster is up, and turns it away.
func TestInitFoundsNothingOnANodeThatTheOthersTurnAway(t *testing.T) {
	t.Parallel()
	secure := func(n *testNode) admin.Client {
		n.Certs = t.TempDir()
		ok(t, certs.CreateAuthority(n.Certs, time.Hour))
		ok(t, certs.CreateNode(n.Certs, n.Certs, []string{n.ip}, time.Hour))
		ok(t, certs.CreateClient(n.Certs, n.Certs, "admin", time.Hour))
		keyring, err := certs.LoadClient(n.Certs, "admin")
		ok(t, err)
		return admin.Client{Address: n.Listen, Dialer: transport.Dialer{TLS: keyring.Client()}}
	}
	for _, hasCerts := range []struct{ member, emptied bool }{{true, true}, {true, false}, {false, true}} {
		member, emptied := newTestNode(t, "east"), newTestNode(t, "west")
		operator := emptied.admin()
		if hasCerts.member {
			secure(member)
		}
		if hasCerts.emptied {
			operator = secure(emptied)
		}
		emptied.Join = []string{member.Listen, emptied.Listen}
		member.start().awaitReady()
		emptied.start().awaitHTTP("/health/live")
		if _, err := operator.Init(t.Context(), admin.InitRequest{}); err == nil || !strings.Contains(err.Error(), "nothing was changed") {
			t.Errorf("with certificates at %+v, init gets: %v", hasCerts, err)
		}
	}
}

func TestInitFoundsNothingInAFolderThatHasHeldAMember(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	nodes[0].awaitReady().awaitSettled(3)
	nodes[0].expect("CREATE TABLE t AS SELECT 'first' AS v", "")
	stopAll := func() {
		for _, n := range nodes {
			n.cancel()
		}
		for _, n := range nodes {
			ok(t, n.exit())
		}
	}
	stopAll()

	emptied := nodes[2]
	ok(t, os.RemoveAll(emptied.Data))
	link := filepath.Join(t.TempDir(), "link") // neither another name for the folder nor repeats in --join change anything
	ok(t, os.Symlink(filepath.Dir(emptied.Data), link))
	emptied.Data = filepath.Join(link, filepath.Base(emptied.Data))
	emptied.Join = append([]string{emptied.Listen, emptied.Listen}, emptied.Join...)
	_, err = emptied.start().awaitHTTP("/health/live").admin().Init(t.Context(), admin.InitRequest{})
	fails(t, err, "may be in a cluster already")
	nodes[0].start()
	nodes[1].start()
	emptied.awaitReady().expect("SELECT v FROM t", "first")

	// With every folder emptied on purpose, the others need only be running.
	stopAll()
	for _, n := range nodes {
		ok(t, os.RemoveAll(n.Data))
		n.start().awaitHTTP("/health/live")
	}
	_, err = emptied.admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
}

// After a reboot, an emptied node is just like the first of a new cluster.
func TestInitFoundsNothingWhileTheOtherNodesAreDown(t *testing.T) {
	t.Parallel()
	n := emptiedNode(t, false)
	_, err := n.admin().Init(t.Context(), admin.InitRequest{})
	fails(t, err, "--alone")
	done, err := n.admin().Init(t.Context(), admin.InitRequest{Alone: true})
	ok(t, err)
	if !slices.Equal(done.Unreached, n.Join[1:]) {
		t.Errorf("init did not reach %v", done.Unreached)
	}
}

func TestInitWaitsForMostOfJoin(t *testing.T) {
	t.Parallel()
	first, late, absent := newTestNode(t, "a"), newTestNode(t, "a"), newTestNode(t, "a")
	first.Join = []string{first.Listen, late.Listen, absent.Listen}
	late.Join = first.Join
	first.start().awaitHTTP("/health/live")
	outcome := make(chan error)
	go func() {
		_, err := first.admin().Init(t.Context(), admin.InitRequest{})
		outcome <- err
	}()
	select {
	case err := <-outcome:
		t.Fatalf("with one of three nodes up, init has ended with %v", err)
	case <-time.After(time.Second):
	}
	late.start()
	ok(t, <-outcome)
	late.awaitReady().cancel()
}

// clusterWithoutJoin starts a first node with no --join, and two that join it. It then stops and empties the first.
func clusterWithoutJoin(t *testing.T) (first *testNode, others []*testNode) {
	first = newTestNode(t, "a").start().awaitReady()
	for _, region := range []string{"b", "c"} {
		other := newTestNode(t, region)
		other.Join = []string{first.Listen}
		others = append(others, other.start().awaitReady())
	}
	t.Cleanup(func() {
		for _, n := range append(others, first) {
			n.cancel()
		}
	})
	first.awaitSettled(3)
	first.expect("CREATE TABLE t AS SELECT 'first' AS v", "")
	report, err := others[0].admin().Status(t.Context(), admin.StatusRequest{Vitals: true})
	ok(t, err)
	if warnings := strings.Join(report.Warnings, "\n"); strings.Count(warnings, "in its --join") != 1 {
		t.Errorf("the warnings of status are %q", warnings)
	}
	first.stop()
	ok(t, os.RemoveAll(first.Data))
	return first, others
}

func TestAnEmptiedMemberWithoutJoinKnowsItsStampPage(t *testing.T) {
	t.Parallel()
	first, others := clusterWithoutJoin(t)
	for _, n := range others {
		n.cancel()
	}
	for _, n := range others {
		ok(t, n.exit())
	}
	link := filepath.Join(t.TempDir(), "link") // another name for the folder changes nothing
	ok(t, os.Symlink(filepath.Dir(first.Data), link))
	first.Data = filepath.Join(link, filepath.Base(first.Data))
	fails(t, first.start().exit(), "has held a member of a larger cluster")

	first.Join = []string{first.Listen} // naming only itself, it is its own majority
	_, err := first.start().awaitHTTP("/health/live").admin().Init(t.Context(), admin.InitRequest{})
	fails(t, err, "has held a member of a larger cluster")
}

func TestARebootedMemberWithoutJoinHearsItsPeers(t *testing.T) {
	t.Parallel()
	first, others := clusterWithoutJoin(t)
	first.SyncStampDir = t.TempDir()
	fails(t, first.start().exit(), "dials this address")
	first.Join = []string{others[0].Listen}
	first.start().awaitReady().expect("SELECT v FROM t", "first")
}

// Nothing can tell the node of its cluster at first, so it founds a database as it would on a new machine.
func TestADatabaseThatAnEmptiedMemberHasFoundedStopsOnceItsPeersAreBack(t *testing.T) {
	t.Parallel()
	first, others := clusterWithoutJoin(t)
	stopTogether(t, others...)
	first.SyncStampDir = t.TempDir()
	first.start().awaitReady().expect("CREATE TABLE t AS SELECT 'second' AS v", "")
	startAll(others)
	fails(t, first.exit(), "holds a new database")

	reader := newTestNode(t, first.Region)
	reader.Data = first.Data
	reader.start().awaitReady().expect("SELECT v FROM t", "second")
	stopTogether(t, append(others, reader)...)
}

func TestAnEmptiedLoneNodeStartsAnew(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "a").start().awaitReady()
	n.expect("CREATE TABLE t (id int)", "")
	n.stop()
	ok(t, os.RemoveAll(n.Data))
	n.start().awaitReady().expect("CREATE TABLE t (id int)", "")
}

func TestASecondClusterStopsOnceTheFirstIsBack(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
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
	_, err = emptied.start().awaitHTTP("/health/live").admin().Init(t.Context(), admin.InitRequest{Alone: true})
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

// The cluster was founded anew on purpose, on three of the four addresses. The fourth machine still has its old folder.
func TestAForgottenFolderDoesNotStopTheColdStartOfANewCluster(t *testing.T) {
	t.Parallel()
	found := func(nodes []*testNode) {
		_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
		ok(t, err)
		nodes[0].awaitReady().awaitSettled(len(nodes))
	}
	stop := func(nodes []*testNode) {
		for _, n := range nodes {
			n.cancel()
		}
		for _, n := range nodes {
			ok(t, n.exit())
		}
	}
	old := waitingNodes(t, "a", "b", "c", "d")
	found(old)
	stop(old)
	nodes, forgotten := old[:3], old[3]
	for _, n := range nodes {
		n.Data = filepath.Join(t.TempDir(), "empty")
		n.start().awaitHTTP("/health/live")
	}
	found(nodes)
	nodes[0].expect("CREATE TABLE t AS SELECT 'new' AS v", "")
	stop(nodes)

	forgotten.start().awaitHTTP("/health/live")
	nodes[0].start().awaitHTTP("/health/live")
	time.Sleep(2 * time.Second) // in which the only seed that answers it is the forgotten one
	nodes[1].start()
	nodes[2].start()
	nodes[0].awaitReady().expect("SELECT v FROM t", "new")
}

func TestASeedThatIsStillOpeningItsFolderStopsNobody(t *testing.T) {
	t.Parallel()
	other := newTestNode(t, "b")
	otherCluster := "0123456789abcdef"
	opening := &node{cfg: other.Config, candidate: newCandidate()}
	opening.cluster.Store(&otherCluster)
	listener, err := net.Listen("tcp", other.Listen)
	ok(t, err)
	defer transport.Serve(listener, nil, opening.answer).Close()

	n := newTestNode(t, "a").start().awaitReady()
	n.stop()
	n.Join = []string{n.Listen, other.Listen}
	n.start().awaitHTTP("/health/live")
	time.Sleep(2 * time.Second) // in which it probes its seeds
	n.stop()
}
