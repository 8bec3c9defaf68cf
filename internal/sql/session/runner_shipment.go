package session

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is what a gateway and the executor of hot rows send each other. See runner_ship.go.

// shipment is a one-shot transaction, with all of its session that it can observe.
type shipment struct {
	session        uint32 // pg_backend_pid()
	user           string
	origin         origin
	role, database catalog.ID
	began          int64 // now(), in nanoseconds
	state          sessionState
	statements     []shippedStatement // that its requests bind, and do not parse themselves
	requests       []frontend.Request
	steps          int           // how many of the requests' steps it is
	spent          time.Duration // see kv.Deadline
	mayReturn      bool          // see kv.Exactness
}

// shippedStatement is a prepared statement.
type shippedStatement struct {
	name, source string
	declared     []types.OID
	signature    string // what the client knows of its parameters and result
}

// sessionState is what a transaction may leave changed in its session.
type sessionState struct {
	settings, initial map[string]string // see settings.Values.Changes
	currvals          map[catalog.ID]int64
	lastSequence      catalog.ID
	drawnUntil        base.Timestamp // see sequence.Drawing.Until
}

// receipt is the executor's reply.
type receipt struct {
	fate      fate
	contended bool // see kv.GroupMember
	steps     int  // that have succeeded
	inBlock   bool // the error came between BEGIN and COMMIT
	answers   frontend.AnswerLog
	err       *sqlerr.Error // nil if it has committed
	state     sessionState
	spent     time.Duration // see kv.Deadline
}

type fate uint8

const (
	sentBack  fate = iota // it has not committed, and its gateway is to run it
	withdrawn             // it has not committed, because its gateway cancelled it
	ended                 // the answers and the error are the client's
	returned              // it has not committed, and its gateway is to try an exact commit
)

// deferral returns the receipt that sends a transaction back for a reason that passes. Its error only marks it as such,
// and is for no client. Older gateways pass over that, and run the transaction with locks.
func deferral() receipt {
	return receipt{fate: sentBack, err: &sqlerr.Error{Code: sqlerr.CannotConnectNow}}
}

func (r *receipt) isDeferral() bool { return r.fate == sentBack && r.err != nil }

func (p *prepared) signature() string {
	var b strings.Builder
	for _, param := range p.params {
		fmt.Fprint(&b, param.Declared(), ",", param.Mod, ";")
	}
	for _, column := range p.columns {
		fmt.Fprint(&b, len(column.Name), column.Name, column.Type.Declared(), ",", column.Type.Mod, ";")
	}
	return b.String()
}

func (r *runner) exportState() sessionState {
	s := r.s
	return sessionState{
		s.settings.session.Changes(), s.initial.Changes(),
		s.draws.drawn.Current, s.draws.drawn.Latest, s.draws.drawing.Until(),
	}
}

// importState is for a session with no open transaction.
func (r *runner) importState(state sessionState) {
	s := r.s
	s.initial.Adopt(state.initial)
	s.settings.session.Adopt(state.settings)
	s.settings.current = s.settings.session
	s.draws.importState(state)
}

// Code implements codec.Message.
func (m *shipment) Code(c *codec.Coder) {
	codec.Uint(c, &m.session)
	codec.String(c, &m.user)
	codec.String(c, &m.origin.client)
	codec.String(c, &m.origin.server)
	codec.Uint(c, &m.origin.nodeStarted)
	codec.Uint(c, &m.role)
	codec.Uint(c, &m.database)
	codec.Uint(c, &m.began)
	m.state.code(c)
	codec.Slice(c, &m.statements, func(st *shippedStatement, c *codec.Coder) {
		codec.String(c, &st.name)
		codec.String(c, &st.source)
		codec.Uints(c, &st.declared)
		codec.String(c, &st.signature)
	})
	codec.Slice(c, &m.requests, (*frontend.Request).Code)
	codec.Uint(c, &m.steps)
	codec.Uint(c, &m.spent)
	c.Bool(&m.mayReturn)
}

func (m *shipment) beganAt() time.Time { return time.Unix(0, m.began) }

func (state *sessionState) code(c *codec.Coder) {
	text := func(s *string, c *codec.Coder) { codec.String(c, s) }
	codeMap(c, &state.settings, text, text)
	codeMap(c, &state.initial, text, text)
	codeMap(c, &state.currvals,
		func(id *catalog.ID, c *codec.Coder) { codec.Uint(c, id) }, func(n *int64, c *codec.Coder) { codec.Uint(c, n) })
	codec.Uint(c, &state.lastSequence)
	codec.Uint(c, &state.drawnUntil)
}

func codeMap[K comparable, V any](
	c *codec.Coder, m *map[K]V, key func(*K, *codec.Coder), value func(*V, *codec.Coder),
) {
	keys := slices.Collect(maps.Keys(*m))
	codec.Slice(c, &keys, key)
	if c.Reading() {
		*m = make(map[K]V, len(keys))
	}
	for _, k := range keys {
		v := (*m)[k]
		value(&v, c)
		if c.Reading() {
			(*m)[k] = v
		}
	}
}

// Code implements codec.Message.
func (r *receipt) Code(c *codec.Coder) {
	codec.Uint(c, &r.fate)
	c.Bool(&r.contended)
	codec.Uint(c, &r.steps)
	c.Bool(&r.inBlock)
	r.answers.Code(c)
	codec.Optional(c, &r.err, frontend.CodeError)
	r.state.code(c)
	codec.Uint(c, &r.spent)
}
