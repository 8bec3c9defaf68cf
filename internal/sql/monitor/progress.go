package monitor

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// This file is pg_stat_progress_copy and pg_stat_progress_create_index.

// Progress is how far a session's COPY, large INSERT, index build or rewrite has come.
type Progress struct {
	Command      string // one of those below
	Table, Index catalog.ID
	// Rows have been read, and Excluded of them have failed a COPY's WHERE. Bytes are those of a COPY's data.
	Rows, Excluded, Bytes int64
}

// The commands. A rewrite is shown as the build of the primary key, which holds the rows.
const (
	CopyFrom    = "COPY FROM"
	CopyTo      = "COPY TO"
	CreateIndex = "CREATE INDEX"
	Insert      = "INSERT" // also of CREATE TABLE AS and REFRESH
)

func init() {
	fields := func(t *types.Type, names ...string) (list []types.Field) {
		for _, name := range names {
			list = append(list, types.Field{Name: name, Type: t})
		}
		return list
	}
	common := slices.Concat(fields(types.Int4, "pid"), fields(types.Oid, "datid"), fields(types.Name, "datname"),
		fields(types.Oid, "relid"))
	catalog.RegisterVirtual(catalog.PgCatalog, catalog.InformationSchema-37, "pg_stat_progress_copy", slices.Concat(
		common, fields(types.Text, "command", "type"),
		fields(types.Int8, "bytes_processed", "bytes_total", "tuples_processed", "tuples_excluded"),
	), progressRows(copyColumns))
	catalog.RegisterVirtual(catalog.PgCatalog, catalog.InformationSchema-38, "pg_stat_progress_create_index", slices.Concat(
		common, fields(types.Oid, "index_relid"), fields(types.Text, "command", "phase"),
		fields(types.Int8, "lockers_total", "lockers_done", "current_locker_pid", "blocks_total", "blocks_done",
			"tuples_total", "tuples_done", "partitions_total", "partitions_done"),
	), progressRows(indexColumns))
}

// copyColumns and indexColumns return a view's columns from relid on, or nil if it does not show the command.
func copyColumns(p *Progress) []types.Value {
	if p.Command == CreateIndex {
		return nil
	}
	number := types.NewInt
	return []types.Value{
		number(int64(p.Table)), types.NewString(p.Command), types.NewString("PIPE"),
		number(p.Bytes), number(0), number(p.Rows - p.Excluded), number(p.Excluded),
	}
}

func indexColumns(p *Progress) []types.Value {
	if p.Command != CreateIndex {
		return nil
	}
	number := types.NewInt
	unknown := number(0)
	return []types.Value{
		number(int64(p.Table)), number(int64(p.Index)), types.NewString(p.Command), types.NewString("building index"),
		unknown, unknown, unknown, unknown, unknown, unknown, number(p.Rows), unknown, unknown,
	}
}

func progressRows(columns func(*Progress) []types.Value) catalog.RowSource {
	return func(env *types.Env, emit func([]types.Value) error) error {
		viewer := viewerOf(env)
		for _, report := range viewer.Survey(TopicSessions) {
			for _, a := range report.Sessions {
				if a.Progress == nil {
					continue
				}
				rest := columns(a.Progress)
				if rest == nil {
					continue
				} else if !viewer.maySee(a.Role) {
					rest = slices.Repeat([]types.Value{types.Null}, len(rest))
				}
				row := []types.Value{types.NewInt(int64(a.PID)), types.NewInt(int64(a.Database)), viewer.databaseName(a)}
				if err := emit(append(row, rest...)); err != nil {
					return err
				}
			}
		}
		return nil
	}
}
