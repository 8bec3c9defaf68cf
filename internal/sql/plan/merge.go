package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
)

var mergeCommands = map[pg.CmdType]string{pg.CmdType_CMD_INSERT: "INSERT", pg.CmdType_CMD_UPDATE: "UPDATE", pg.CmdType_CMD_DELETE: "DELETE"}

var mergeEvents = map[string]catalog.Event{"INSERT": catalog.OnInsert, "UPDATE": catalog.OnUpdate, "DELETE": catalog.OnDelete}

func (b *builder) merge(s *pg.MergeStmt, outer *scope) *query {
	b.refuse(outer.nested, "MERGE inside another statement")
	b.refuse(s.ReturningList != nil, "MERGE with RETURNING")
	if s.WithClause.GetRecursive() {
		b.fail(nowhere, sqlerr.SyntaxError, "WITH RECURSIVE is not supported for MERGE statement")
	}
	l := b.written(s.Relation, "MERGE")
	table := l.table
	m := &exec.Merge{Source: exec.Source{Scan: b.newScan(table, s.Relation.Alias.GetAliasname())}, Target: b.target(table)}
	m.Scan.Only = !s.Relation.Inh
	source := outer.inner()
	join := &exec.Join{Left: b.from([]*pg.Node{s.SourceRelation}, source), Right: m.Scan}
	both := b.scopeOf(outer, b.shown(l, m.Scan.Slots, s.Relation))
	b.add(both, source.relations, source.columns)
	m.Input, join.On = join, b.site(both, "JOIN conditions").condition(s.JoinCondition, "JOIN/ON")

	earlier := len(b.plan.Triggers)
	exhausted := map[bool]bool{}
	for _, n := range s.MergeWhenClauses {
		when := n.GetMergeWhenClause()
		b.refuse(when.MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE, "WHEN NOT MATCHED BY SOURCE")
		clause := exec.MergeClause{Matched: when.MatchKind == pg.MergeMatchKind_MERGE_WHEN_MATCHED, Command: mergeCommands[when.CommandType]}
		in := both
		if exhausted[clause.Matched] {
			b.fail(nowhere, sqlerr.SyntaxError, "unreachable WHEN clause specified after unconditional WHEN clause")
		}
		if !clause.Matched {
			in = source
			join.Kind = exec.LeftOuter
		}
		exhausted[clause.Matched] = when.Condition == nil
		if when.Condition != nil {
			clause.When = b.site(in, "MERGE WHEN conditions").condition(when.Condition, "WHEN")
		}
		b.need(table, writePrivileges[clause.Command])
		switch clause.Command {
		case "": // DO NOTHING
			b.need(table, access.Select)
		case "UPDATE":
			clause.Values = b.site(in, "UPDATE").assignments(when.TargetList, table, m.Scan.Slots)
		case "INSERT":
			clause.Values = make([]*expr, len(table.Columns))
			values := b.site(in, "VALUES").spelledOut(when.Values)
			for i, at := range b.givenColumns(b.insertColumns(table, when.TargetList), len(values), when.TargetList != nil) {
				clause.Values[at] = b.site(in, "VALUES").value(values[i], table, table.Columns[at], when.Override)
			}
			b.fillDefaults(table, clause.Values, when.Override)
		}
		b.writes(m.Target, mergeEvents[clause.Command], clause.Values)
		m.Clauses = append(m.Clauses, clause)
	}
	inFiringOrder(b.plan.Triggers[earlier:])
	return &query{root: m, command: "MERGE", silent: true}
}
