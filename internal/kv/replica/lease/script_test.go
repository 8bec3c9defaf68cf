package lease

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
)

// TestScripts runs the scripts in testdata. Each starts with five voters that follow n1 in term 2, with logs that end
// at index 10. n1 has named n3, n4, n5 and n2 as its successors. A message takes 50 ms. The commands are:
//
//	kill n1                  the node stops, and the others' support for it lapses
//	lapse n3 n4              only these nodes' support for n1 lapses
//	miss n3 n4, find n3 n4   their support for n1 is about to lapse, or no longer is
//	deafen n3, hear n3       messages to the node are lost, or no longer are
//	log n3 index=9           where its log ends
//	restart n3, waited n3    support that its last incarnation gave may still hold, or no longer does
//	delay by=500ms           how long a message takes
//	run for=2s               lets time pass, and prints what is sent
//
// Regenerate the output with -rewrite.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, newGroup().command)
	})
}

// group is one range's replicas, with just enough of Raft to count votes.
type group struct {
	members  directory.Descriptor
	replicas []*member
	now      time.Duration
	delay    time.Duration
	inFlight []delivery
	out      strings.Builder
}

type member struct {
	Voter
	group  *group
	id     directory.ReplicaID
	log    raftlog.Position
	term   uint64
	vote   directory.ReplicaID
	votes  int
	tickAt time.Duration

	leads, dead, deaf, lapsing, lapsed, restarted bool
}

type delivery struct {
	at   time.Duration
	to   *member
	take func()
}

const scriptStart = time.Hour

func newGroup() *group {
	g := &group{now: scriptStart, delay: 50 * time.Millisecond}
	for node := range base.NodeID(5) {
		g.members.Add(node+1, directory.Voter)
	}
	for _, r := range g.members.Replicas {
		m := &member{group: g, id: r.ID, term: 2, log: raftlog.Position{Term: 2, Index: 10}}
		m.Follow(g.now, Promise{Leader: g.members.Replicas[0].ID, Term: 2, Epoch: 1})
		m.NameSuccessors(2, Successors{3, 4, 5, 2})
		g.replicas = append(g.replicas, m)
	}
	g.replicas[0].leads = true
	return g
}

func (g *group) on(node base.NodeID) *member { return g.replicas[node-1] }

func (m *member) Live(node base.NodeID) bool         { return !m.group.on(node).dead }
func (m *member) Fit(base.NodeID) bool               { return true }
func (m *member) Jitter(time.Duration) time.Duration { return 0 }

func (m *member) SupportEpoch(node base.NodeID) uint64 {
	if !m.Live(node) || m.lapsed && node == 1 {
		return 0
	}
	return 1
}

func (m *member) SupportIsLapsing(node base.NodeID) bool { return m.lapsing && node == 1 }

func (m *member) DefaultSuccessors(members *directory.Descriptor, _ base.NodeID) (line []directory.ReplicaID) {
	for _, r := range members.Replicas {
		line = append(line, r.ID)
	}
	return line
}

func (g *group) command(t *testing.T, d *datadriven.TestData) string {
	g.out.Reset()
	switch d.Cmd {
	case "delay":
		d.ScanArgs(t, "by", &g.delay)
	case "run":
		var length time.Duration
		d.ScanArgs(t, "for", &length)
		g.run(length)
	default:
		for _, arg := range d.CmdArgs {
			if node, err := strconv.Atoi(strings.TrimPrefix(arg.Key, "n")); err == nil {
				g.on(base.NodeID(node)).command(t, d)
			}
		}
		for _, m := range g.replicas {
			m.tickAt = g.now
		}
	}
	return g.out.String()
}

func (m *member) command(t *testing.T, d *datadriven.TestData) {
	switch d.Cmd {
	case "kill":
		m.dead = true
	case "lapse":
		m.lapsed = true
	case "miss", "find":
		m.lapsing = d.Cmd == "miss"
	case "deafen", "hear":
		m.deaf = d.Cmd == "deafen"
	case "restart", "waited":
		m.restarted = d.Cmd == "restart"
	case "log":
		d.ScanArgs(t, "index", &m.log.Index)
	default:
		d.Fatalf(t, "there is no command %q", d.Cmd)
	}
}

func (g *group) run(length time.Duration) {
	for end := g.now + length; g.now < end; g.now += 10 * time.Millisecond {
		for len(g.inFlight) > 0 && g.inFlight[0].at <= g.now {
			d := g.inFlight[0]
			g.inFlight = g.inFlight[1:]
			if !d.to.dead && !d.to.deaf {
				d.take()
			}
		}
		for _, m := range g.replicas {
			if m.tickAt != 0 && m.tickAt <= g.now {
				m.tickAt = 0
				m.call(m.Tick)
			}
		}
	}
}

func (m *member) say(format string, args ...any) {
	elapsed := m.group.now - scriptStart
	fmt.Fprintf(&m.group.out, "%.2fs n%d %s\n", elapsed.Seconds(), m.id.Node(), fmt.Sprintf(format, args...))
}

func (g *group) post(to *member, take func()) {
	g.inFlight = append(g.inFlight, delivery{g.now + g.delay, to, take})
	slices.SortStableFunc(g.inFlight, func(a, b delivery) int { return cmp.Compare(a.at, b.at) })
}

// call calls the voter, and carries out the effects.
func (m *member) call(method func(*Situation, *Effects)) {
	if m.dead || m.leads {
		return
	}
	var fx Effects
	method(m.situation(), &fx)
	m.send(fx.Send)
	if fx.TickAt != 0 && (m.tickAt == 0 || fx.TickAt < m.tickAt) {
		m.tickAt = fx.TickAt
	}
	if fx.Admit.Kind != 0 {
		m.answerVote(fx.Admit)
	}
	if fx.StartVote != 0 {
		m.startVote(fx.StartVote)
	}
}

func (m *member) situation() *Situation {
	return &Situation{
		Now: m.group.now, Earliest: base.Timestamp(m.group.now), Nodes: m, Self: m.id, Members: &m.group.members,
		Term: m.term, HasVoted: m.vote != 0, Log: m.log, Restarted: m.restarted,
	}
}

// send prints one line for each run of messages of a kind.
func (m *member) send(messages []Message) {
	var to []string
	for i, message := range messages {
		receiver := m.group.on(message.To.Node())
		m.group.post(receiver, func() {
			receiver.call(func(s *Situation, fx *Effects) { receiver.Receive(s, message, fx) })
		})
		to = append(to, fmt.Sprint("n", message.To.Node()))
		if i+1 == len(messages) || messages[i+1].Kind != message.Kind {
			m.say("-> %s: %s", strings.Join(to, " "), describe(message))
			to = nil
		}
	}
}

func describe(m Message) string {
	switch {
	case m.Kind == Vote:
		return fmt.Sprint("vote in term ", m.Term, "?")
	case m.Nominee != 0:
		return fmt.Sprint("withdraw, for n", m.Nominee.Node())
	}
	return map[Kind]string{PreVote: "pre-vote?", Grant: "grant", Refuse: "refuse", Withdraw: "withdraw"}[m.Kind]
}

func (m *member) startVote(term uint64) {
	m.term, m.vote, m.votes = term, m.id, 1
	var requests []Message
	for _, other := range m.group.replicas {
		if other != m && !other.dead {
			requests = append(requests, Message{Kind: Vote, From: m.id, To: other.id, Term: term, Log: m.log})
		}
	}
	m.send(requests)
}

func (m *member) answerVote(request Message) {
	if request.Term > m.term {
		m.term, m.vote = request.Term, 0
	}
	granted := request.Term == m.term && (m.vote == 0 || m.vote == request.From) && request.Log.Compare(m.log) >= 0
	if granted {
		m.vote = request.From
	}
	candidate := m.group.on(request.From.Node())
	m.group.post(candidate, func() { candidate.countVote(m.id, request.Term, granted) })
}

// countVote may count a voter twice, which no script gives it the chance to.
func (m *member) countVote(from directory.ReplicaID, term uint64, granted bool) {
	if granted && term == m.term {
		m.votes++
	}
	if m.votes < 3 || m.leads {
		m.call(func(s *Situation, fx *Effects) { m.OnVoteAnswer(s, from, term, granted, fx) })
		return
	}
	m.leads = true
	m.Lead()
	m.say("leads term %d", term)
	for _, other := range m.group.replicas {
		m.group.post(other, func() { other.Follow(m.group.now, Promise{Leader: m.id, Term: term, Epoch: 1}) })
	}
}
