package feed

import (
	"fmt"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

const textPlugin = "test_decoding"

// textOutput is the format of PostgreSQL's test_decoding, which is for people to read and is pg_recvlogical's default.
// It has every table of the database. As in PostgreSQL, it is in the database's encoding, whatever the client's is.
type textOutput struct {
	envOf            func(*event) *types.Env
	env              *types.Env // of the event that is being sent
	xids, timestamps bool
}

func (o *textOutput) start(request *Request) (_ selection, err error) {
	o.envOf = request.printer()
	o.xids = true
	for name, value := range request.Options {
		switch name {
		case "include-xids":
			o.xids, err = settings.Bool(name, value)
		case "include-timestamp":
			o.timestamps, err = settings.Bool(name, value)
		case "skip-empty-xacts": // they always are
		default:
			err = sqlerr.New(sqlerr.InvalidParameterValue, "option %q is unknown", name)
		}
		if err != nil {
			return nil, err
		}
	}
	return func(s *catalog.Snapshot) []published { return selectTables(s, request.Database, everyOperation) }, nil
}

var operationNames = map[catalog.Operations]string{
	catalog.Insert: "INSERT", catalog.Update: "UPDATE", catalog.Delete: "DELETE", catalog.Truncate: "TRUNCATE",
}

func (o *textOutput) encode(t *transaction, committed time.Time, send func(base.Timestamp, []byte)) error {
	var suffix string
	if o.xids {
		suffix = fmt.Sprint(" ", t.xid())
	}
	if !t.begun {
		send(t.lsnOf(0), []byte("BEGIN"+suffix))
	}
	for i, e := range t.events {
		e = e.withRows()
		o.env = o.envOf(&t.events[i])
		schema := catalog.Get[*catalog.Schema](e.catalog, e.table.Parent)
		line := fmt.Appendf(nil, "table %s.%s: %s:",
			catalog.Quote(schema.Name), catalog.Quote(e.table.Name), operationNames[e.operation])
		switch {
		case e.restarts:
			line = append(line, " restart_seqs"...)
		case e.operation == catalog.Truncate:
			line = append(line, " (no-flags)"...)
		case e.new == nil:
			line = o.appendRow(line, e.table, e.old, true)
		case e.old != nil && e.sendsOldKey():
			line = o.appendRow(append(line, " old-key:"...), e.table, e.old, true)
			line = o.appendRow(append(line, " new-tuple:"...), e.table, e.new, false)
		default:
			line = o.appendRow(line, e.table, e.new, false)
		}
		send(t.lsnOf(i), line)
	}
	if t.later > 0 {
		return nil
	}
	if o.timestamps {
		suffix += " (at " + types.Timestamptz.Format(o.env, types.NewTimestamptz(committed)) + ")"
	}
	send(t.endLSN(), []byte("COMMIT"+suffix))
	return nil
}

func (o *textOutput) appendRow(line []byte, t *catalog.Table, values []types.Value, onlyIdentity bool) []byte {
	for i, c := range t.Columns {
		if onlyIdentity && (!t.Identifies(c) || values[i].IsNull()) {
			continue
		}
		text := "null"
		if !values[i].IsNull() {
			text = string(c.Type.AppendStored(o.env, nil, values[i]))
		}
		switch {
		case values[i].IsNull() || c.Type.Category == types.CategoryNumeric:
		case c.Type == types.Bool:
			text = fmt.Sprint(values[i].Bool())
		default:
			text = "'" + strings.ReplaceAll(text, "'", "''") + "'"
		}
		typeName := types.RegType.Format(o.env, types.NewInt(int64(c.TypeOID)))
		line = fmt.Appendf(line, " %s[%s]:%s", catalog.Quote(c.Name), typeName, text)
	}
	return line
}
