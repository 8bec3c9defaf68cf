package consensus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// TestScripts runs the scripts in testdata, on three voters. A command names a node, as in "campaign n=1", and prints
// what that sends. Nothing is durable until it says so.
//
//	campaign, propose, heartbeat   the node does that
//	deliver, lose                  all messages that are on their way to the node
//	sync                           its log becomes durable
//	settle                         all nodes sync and all messages arrive, until none is left; prints only the result
//
// Regenerate the output with -rewrite.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, newScript().command)
	})
}

type script struct {
	owners []*owner
	inbox  map[directory.ReplicaID][]raftpb.Message
}

// newScript starts three voters.
func newScript() *script {
	members := new(directory.Descriptor)
	for node := range base.NodeID(3) {
		members.Add(node+1, directory.Voter)
	}
	s := &script{inbox: map[directory.ReplicaID][]raftpb.Message{}}
	for _, member := range members.Replicas {
		s.owners = append(s.owners, newOwner(members, member.ID))
	}
	return s
}

func (s *script) command(t *testing.T, d *datadriven.TestData) string {
	if d.Cmd == "settle" {
		return s.settle()
	}
	var node int
	d.ScanArgs(t, "n", &node)
	o := s.owners[node-1]
	switch d.Cmd {
	case "campaign":
		o.Campaign(o.Term() + 1)
	case "propose":
		o.Propose(raftpb.Entry{})
	case "heartbeat":
		o.heartbeat()
	case "deliver":
		s.deliver(o)
	case "lose":
		s.inbox[o.id] = nil
		return ""
	case "sync":
		o.scheduler.Synced(o.disk.Written())
	default:
		d.Fatalf(t, "there is no command %q", d.Cmd)
	}
	o.scheduler.Process()
	return s.post(o) + status(o)
}

func (s *script) deliver(o *owner) {
	for _, m := range s.inbox[o.id] {
		o.receive(m)
	}
	s.inbox[o.id] = nil
}

// post sends what a node has to say, and describes it.
func (s *script) post(o *owner) (text string) {
	for _, m := range o.takeSent() {
		to := directory.ReplicaID(m.To)
		s.inbox[to] = append(s.inbox[to], m)
		text += fmt.Sprintf("-> n%d %s", to.Node(), strings.TrimPrefix(m.Type.String(), "Msg"))
		switch {
		case m.Reject:
			text += " rejected"
		case m.Type == raftpb.MsgApp:
			text += fmt.Sprintf(" of %d after %d", len(m.Entries), m.Index)
		case m.Type == raftpb.MsgAppResp:
			text += fmt.Sprintf(" up to %d", m.Index)
		}
		text += "\n"
	}
	return text
}

func (s *script) settle() (text string) {
	for busy := true; busy; {
		busy = false
		for _, o := range s.owners {
			s.deliver(o)
			o.settle()
			busy = s.post(o) != "" || busy
		}
	}
	for _, o := range s.owners {
		text += status(o)
	}
	return text
}

func status(o *owner) string {
	role := "in the library"
	if o.leads() {
		role = "leads"
	} else if o.OnFastPath() {
		role = "on the fast path"
	}
	return fmt.Sprintf("n%d %s: term %d, log to %d, commit %d\n",
		o.id.Node(), role, o.Term(), o.log.LastIndex(), o.Commit())
}
