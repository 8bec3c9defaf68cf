package clock

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// A tag comes first in all that is sent, and says what follows.
type tag uint8

const (
	messageTag  tag = 0
	questionTag tag = 1
	answerTag   tag = 2
	farewellTag tag = 3 // a timeAnswer to no question

	// These have a field or two more, and are sent only under version.LoansAbroad.
	loanMessageTag tag = 4
	loanAnswerTag  tag = 5
)

// A timeQuestion asks a witness for its time.
type timeQuestion struct {
	run    uint32
	round  base.Moment
	shared bool // see sharing.go
}

func (q *timeQuestion) Code(c *codec.Coder) {
	codec.Uint(c, &q.run)
	codec.Uint(c, &q.round)
	c.Bool(&q.shared)
}

// A timeAnswer is a witness's time, read after the question arrived.
type timeAnswer struct {
	timeQuestion
	machine uint64
	hasTime bool // if not, latest is the highest that the witness has had

	past, latest, steadySince base.Timestamp
	loans                     loans

	knowsRegions bool           // it has the next two
	lentAbroad   base.Timestamp // see loansAbroad.until
	unproven     bool           // see machine.isUnproven
}

func (a *timeAnswer) tag() tag {
	if a.knowsRegions {
		return loanAnswerTag
	}
	return answerTag
}

func (a *timeAnswer) Code(c *codec.Coder) {
	a.timeQuestion.Code(c)
	codec.Uint(c, &a.machine)
	c.Bool(&a.hasTime)
	codec.Uint(c, &a.past)
	codec.Uint(c, &a.latest)
	codec.Uint(c, &a.steadySince)
	a.loans.Code(c)
	if a.knowsRegions {
		codec.Uint(c, &a.lentAbroad)
		c.Bool(&a.unproven)
	}
}

// A message is a poll or its reply. Every node answers polls, if only to say who the holders are.
type message struct {
	// The poller's run and its clock when it asked. The reply echoes both.
	run   uint32
	asked time.Duration

	servers serverTable // as the sender has stored it
	fit     bool        // the sender has time and a working disk, and would take a seat
	boot    boot        // the sender's, as it has stored it
	machine uint64      // the sender's: see Config.Machine

	bootsDigest uint64 // in a poll: of the boots that the sender has stored

	isReply  bool
	speaking seatSet        // the seats that counter stands for
	counter  base.Timestamp // read between the poll's arrival and the reply's departure
	named    seatSet        // the sender's witnesses: see hub.go
	pledged  seatSet        // those of them that may rely on being named
	memory   memory         // as the sender has stored it
	invited  seatSet        // the poller may start these by copying counter; see cold.go
	running  bool           // the sender hears three time servers
	leaving  bool           // the sender wants to lose its seats
	wish     moves          // what the sender would change in record.holders

	// The boots that the sender has stored: the poller's, the holders', and all of them unless the poller has the same.
	pollerBoot  boot
	holderBoots [Seats]boot
	boots       *bootTable
	confirmed   bool // the sender has been shown current
	waiting     bool // the sender may be from before the cluster grew: see Config.Unreached

	// These two are in a loanMessage only.
	borrows    bool           // in a poll: the sender will go by the reply, even if it is not fit
	lentAbroad base.Timestamp // in a reply: see loansAbroad.until
}

// A loanMessage is a message that says more about loans than the older form has room for.
type loanMessage message

func (m *loanMessage) Code(c *codec.Coder) {
	(*message)(m).Code(c)
	c.Bool(&m.borrows)
	codec.Uint(c, &m.lentAbroad)
}

// fitsOlderForm reports whether a message loses nothing under messageTag.
func (m *message) fitsOlderForm() bool { return m.lentAbroad == 0 && (m.fit || !m.borrows) }

func (m *message) Code(c *codec.Coder) {
	codec.Uint(c, &m.run)
	codec.Uint(c, &m.asked)
	m.servers.Code(c)
	c.Bool(&m.fit)
	m.boot.Code(c)
	codec.Uint(c, &m.machine)
	if !c.Bool(&m.isReply) {
		codec.Uint(c, &m.bootsDigest)
		return
	}
	codec.Uint(c, &m.speaking)
	codec.Uint(c, &m.counter)
	codec.Uint(c, &m.named)
	codec.Uint(c, &m.pledged)
	m.memory.Code(c)
	codec.Uint(c, &m.invited)
	c.Bool(&m.running)
	c.Bool(&m.leaving)
	for i := range m.wish {
		codec.Uint(c, &m.wish[i])
		m.holderBoots[i].Code(c)
	}
	m.pollerBoot.Code(c)
	codec.Optional(c, &m.boots, (*bootTable).Code)
	c.Bool(&m.confirmed)
	c.Bool(&m.waiting)
}
