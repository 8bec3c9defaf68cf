package feed

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// plugin is a format of the feed.
type plugin interface {
	// start takes the options of START_REPLICATION, and says what is to be sent.
	start(request *Request) (selection, error)
	// encode calls send with each message of a transaction, and that message's LSN.
	encode(t *transaction, committed time.Time, send func(lsn base.Timestamp, message []byte)) error
}

var plugins = map[string]func() plugin{
	"pgoutput": func() plugin { return &pgoutput{described: map[catalog.ID]*catalog.Table{}} },
	textPlugin: func() plugin { return new(textOutput) },
}

// xid returns a transaction id, which comes round again every 73 minutes. The three lowest are PostgreSQL's own.
func (t *transaction) xid() uint32 { return max(uint32(t.end/kv.ChangeTick), 3) }

// pgoutput is the format of PostgreSQL's own logical replication: see "Logical Replication Message Formats" in its
// manual. Versions 2 and 3 only add what a server may choose not to send.
type pgoutput struct {
	envOf     func(*event) *types.Env
	env       *types.Env // of the event that is being sent
	binary    bool
	described map[catalog.ID]*catalog.Table // the definitions that the consumer has been told
	convert   Converter
	buf       []byte
	err       error // of the first text that could not be converted
}

var wire = binary.BigEndian

func (p *pgoutput) start(request *Request) (_ selection, err error) {
	p.envOf = request.printer()
	p.convert = request.Convert
	var names []string
	for name, value := range request.Options {
		switch name {
		case "proto_version":
			if version, _ := strconv.Atoi(value); version < 1 || version > 3 {
				err = sqlerr.New(sqlerr.FeatureNotSupported, "client sent proto_version=%s but we only support 1 to 3",
					value)
			}
		case "publication_names":
			names, _ = catalog.SplitNames(value, ',')
		case "binary":
			p.binary, err = settings.Bool(name, value)
		case "messages", "streaming", "two_phase", "origin": // there is nothing of these kinds to send
		default:
			err = sqlerr.New(sqlerr.InvalidParameterValue, "unrecognized pgoutput option: %s", name)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(names) == 0 {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "publication_names parameter missing")
	}
	for _, name := range names {
		if request.Catalog.Publication(request.Database, name) == nil {
			return nil, errNoPublication(name)
		}
	}
	request.publications = names
	return func(s *catalog.Snapshot) []published { return selectPublished(s, request) }, nil
}

// selectPublished returns the tables of some publications. While one of them is missing, any table may be meant.
func selectPublished(s *catalog.Snapshot, request *Request) []published {
	var publications []*catalog.Publication
	for _, name := range request.publications {
		publication := publicationAt(s, request, name)
		if publication == nil {
			tables := selectTables(s, request.Database, everyOperation)
			for i := range tables {
				tables[i].missing = name
			}
			return tables
		}
		publications = append(publications, publication)
	}
	wide := request.slot.IsWide(s)
	return selectTables(s, request.Database, func(t *catalog.Table) (operations catalog.Operations) {
		covers := func(p *catalog.Publication) bool { return p.Covers(s, t) }
		if !wide && !slices.ContainsFunc(s.Publications(request.Database), covers) {
			return 0 // a publication that the consumer has only named since then does not reach back to this table
		}
		for _, publication := range publications {
			if covers(publication) {
				operations |= publication.Operations
			}
		}
		return operations
	})
}

// publicationAt returns the publication that a name stands for under some catalog, or nil.
//
// A stream that has failed for want of a publication can begin again once there is one. It then goes through a time
// when no publication had the name. For that time the name stands for the present one: as it was under its former
// name, or else as it is now.
func publicationAt(s *catalog.Snapshot, request *Request, name string) *catalog.Publication {
	if p := s.Publication(request.Database, name); p != nil || !s.Precedes(request.Catalog) {
		return p
	}
	present := request.Catalog.Publication(request.Database, name)
	return cmp.Or(s.PublicationWithID(request.Database, present.ID), present)
}

func errNoPublication(name string) error {
	return sqlerr.New(sqlerr.UndefinedObject, "publication %q does not exist", name)
}

func everyOperation(*catalog.Table) catalog.Operations { return catalog.AllOperations }

func selectTables(
	s *catalog.Snapshot, database catalog.ID, of func(*catalog.Table) catalog.Operations,
) (tables []published) {
	for _, t := range s.Publishable(database) {
		if operations := of(t); operations != 0 {
			tables = append(tables, published{Table: t, operations: operations, catalog: s})
		}
	}
	return tables
}

func (p *pgoutput) begin(kind byte) { p.buf = append(p.buf[:0], kind) }
func (p *pgoutput) int32(n uint32)  { p.buf = wire.AppendUint32(p.buf, n) }
func (p *pgoutput) int64(n int64)   { p.buf = wire.AppendUint64(p.buf, uint64(n)) }

func (p *pgoutput) name(s string) {
	start := len(p.buf)
	p.buf = append(p.buf, s...)
	p.convertFrom(start, types.Name, false)
	p.buf = append(p.buf, 0)
}

// convertFrom puts the value at the end of the message into the consumer's encoding.
func (p *pgoutput) convertFrom(start int, t *types.Type, binary bool) {
	if p.convert == nil {
		return
	}
	converted, err := p.convert(t, p.buf[start:], binary)
	p.buf = append(p.buf[:start], converted...)
	p.err = cmp.Or(p.err, err)
}

func (p *pgoutput) encode(t *transaction, committed time.Time, send func(base.Timestamp, []byte)) error {
	p.eachMessage(t, committed, func(lsn base.Timestamp, message []byte) {
		if p.err == nil {
			send(lsn, message)
		}
	})
	return p.err
}

func (p *pgoutput) eachMessage(t *transaction, committed time.Time, send func(base.Timestamp, []byte)) {
	if !t.begun {
		p.begin('B')
		p.int64(int64(t.commitLSN()))
		p.int64(types.NewTimestamptz(committed).Int())
		p.int32(t.xid())
		send(t.lsnOf(0), p.buf)
	}

	for i := 0; i < len(t.events); i++ {
		e := &t.events[i]
		// Tables that refer to each other must be truncated by one message.
		together := t.events[i : i+1]
		for e.operation == catalog.Truncate && i+1 < len(t.events) && t.events[i+1].operation == catalog.Truncate {
			together = together[:len(together)+1]
			i++
		}
		for _, e := range together {
			p.describe(e.catalog, e.table, send)
		}
		if e.operation == catalog.Truncate {
			restarted := slices.DeleteFunc(slices.Clone(together), func(e event) bool { return !e.restarts })
			p.truncation(together, len(restarted) == len(together))
			if len(restarted) > 0 && len(restarted) < len(together) { // those are truncated once more
				send(t.lsnOf(i-1), p.buf)
				p.truncation(restarted, true)
			}
		} else {
			whole := e.withRows()
			p.change(&whole)
		}
		send(t.lsnOf(i), p.buf)
	}
	if t.later > 0 {
		return
	}

	p.begin('C')
	p.buf = append(p.buf, 0) // flags
	p.int64(int64(t.commitLSN()))
	p.int64(int64(t.endLSN()))
	p.int64(types.NewTimestamptz(committed).Int())
	send(t.endLSN(), p.buf)
}

// describe sends a table's definition, unless the consumer has it. As in PostgreSQL, these messages have no LSN.
func (p *pgoutput) describe(s *catalog.Snapshot, t *catalog.Table, send func(base.Timestamp, []byte)) {
	if p.described[t.ID] == t {
		return
	}
	p.described[t.ID] = t
	for _, c := range t.Columns {
		if c.TypeOID >= catalog.FirstUserID && c.Generated == "" {
			p.describeType(s, c.Type)
			send(0, p.buf)
		}
	}
	p.begin('R')
	p.int32(t.ID)
	p.name(catalog.Get[*catalog.Schema](s, t.Parent).Name)
	p.name(t.Name)
	kind, _ := t.ReplicaIdentity()
	p.buf = wire.AppendUint16(append(p.buf, kind), sentColumns(t))
	for _, c := range t.Columns {
		if c.Generated != "" {
			continue
		}
		var flags byte
		if t.Identifies(c) {
			flags = 1
		}
		p.buf = append(p.buf, flags)
		p.name(c.Name)
		p.int32(c.TypeOID)
		p.int32(uint32(c.TypeMod))
	}
	send(0, p.buf)
}

func (p *pgoutput) describeType(s *catalog.Snapshot, t *types.Type) {
	object := catalog.Get[catalog.Object](s, t.OID)
	if t.Elem != nil {
		object = catalog.Get[catalog.Object](s, t.Elem.OID)
	}
	p.begin('Y')
	p.int32(t.OID)
	if object != nil {
		p.name(catalog.Get[*catalog.Schema](s, object.Header().Parent).Name)
	} else {
		p.name("")
	}
	p.name(t.Name)
}

// sentColumns counts the columns that are sent. As in PostgreSQL 15, generated ones are not.
func sentColumns(t *catalog.Table) (n uint16) {
	for _, c := range t.Columns {
		if c.Generated == "" {
			n++
		}
	}
	return n
}

func (p *pgoutput) truncation(events []event, restarts bool) {
	var tables []catalog.ID // a subscriber refuses to truncate one twice at once
	for _, e := range events {
		if !slices.Contains(tables, e.table.ID) {
			tables = append(tables, e.table.ID)
		}
	}
	p.begin('T')
	p.int32(uint32(len(tables)))
	var options byte // never CASCADE: the tables that one has reached are named
	if restarts {
		options = pglogrepl.TruncateOptionRestartIdentity
	}
	p.buf = append(p.buf, options)
	for _, id := range tables {
		p.int32(id)
	}
}

var changeKinds = map[catalog.Operations]byte{catalog.Insert: 'I', catalog.Update: 'U', catalog.Delete: 'D'}

func (p *pgoutput) change(e *event) {
	p.env = p.envOf(e)
	p.begin(changeKinds[e.operation])
	p.int32(e.table.ID)
	switch kind, _ := e.table.ReplicaIdentity(); {
	case e.old == nil:
	case kind == catalog.IdentityFull:
		p.tuple('O', e.table, e.old)
	case e.sendsOldKey():
		p.tuple('K', e.table, e.old)
	}
	if e.new != nil {
		p.tuple('N', e.table, e.new)
	}
}

// sendsOldKey reports whether the consumer could not find the old row by the new one.
func (e *event) sendsOldKey() bool {
	kind, columns := e.table.ReplicaIdentity()
	if e.new == nil || e.movedFrom != "" || kind == catalog.IdentityFull {
		return true
	}
	// A column that is read from the row's key cannot change. Others of the primary key can, as from 1.0 to 1.00.
	mayChange := func(id row.Column) bool { return !e.table.Column(id).InKey() }
	return slices.ContainsFunc(columns, mayChange) && textOf(e.table, e.old, columns) != textOf(e.table, e.new, columns)
}

// tuple appends a row. One of the kind 'K' has only the columns of the replica identity.
func (p *pgoutput) tuple(kind byte, t *catalog.Table, values []types.Value) {
	p.buf = wire.AppendUint16(append(p.buf, kind), sentColumns(t))
	for i, c := range t.Columns {
		if c.Generated != "" {
			continue
		}
		if values[i].IsNull() || kind == 'K' && !t.Identifies(c) {
			p.buf = append(p.buf, 'n')
			continue
		}
		start := len(p.buf) + 5
		if p.binary {
			p.buf = c.Type.AppendBinary(append(p.buf, 'b', 0, 0, 0, 0), values[i])
		} else {
			p.buf = c.Type.AppendStored(p.env, append(p.buf, 't', 0, 0, 0, 0), values[i])
		}
		p.convertFrom(start, c.Type, p.binary)
		wire.PutUint32(p.buf[start-4:], uint32(len(p.buf)-start))
	}
}
