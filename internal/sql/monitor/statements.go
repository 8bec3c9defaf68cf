package monitor

import (
	"github.com/cespare/xxhash/v2"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/usage"
)

// This file is pg_stat_statements. Each node keeps its own totals, in package usage.

func init() {
	catalog.RegisterVirtual(catalog.PgCatalog, catalog.InformationSchema-22, "pg_stat_statements", []types.Field{
		{Name: "userid", Type: types.Oid}, {Name: "dbid", Type: types.Oid}, {Name: "toplevel", Type: types.Bool},
		{Name: "queryid", Type: types.Int8}, {Name: "query", Type: types.Text}, {Name: "calls", Type: types.Int8},
		{Name: "total_exec_time", Type: types.Float8}, {Name: "min_exec_time", Type: types.Float8},
		{Name: "max_exec_time", Type: types.Float8}, {Name: "mean_exec_time", Type: types.Float8},
		{Name: "stddev_exec_time", Type: types.Float8}, {Name: "rows", Type: types.Int8},
	}, statementRows)
}

func statementRows(env *types.Env, emit func([]types.Value) error) error {
	viewer := viewerOf(env)
	if !viewer.pin.Snapshot().Switched(catalog.StatementsSwitch) {
		viewer.env.Warn("statements are not being tracked; CREATE EXTENSION pg_stat_statements starts that")
	}
	var sums usage.Table
	for _, report := range viewer.Survey(TopicStatements) {
		for _, totals := range report.Statements {
			sums.Add(totals)
		}
	}
	for _, t := range sums.All() {
		id := types.NewInt(int64(xxhash.Sum64String(t.Query)))
		if !viewer.maySee(t.Role) {
			id = types.Null
			t.Query = hiddenQuery
		}
		err := emit([]types.Value{
			types.NewInt(int64(t.Role)), types.NewInt(int64(t.Database)), types.NewBool(true), id,
			types.NewString(t.Query), types.NewInt(t.Calls), types.NewFloat(t.Time), types.NewFloat(t.Min),
			types.NewFloat(t.Max), types.NewFloat(t.Mean()), types.NewFloat(t.Deviation()), types.NewInt(t.Rows),
		})
		if err != nil {
			return err
		}
	}
	return nil
}
