package pgcatalog

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/assert"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
)

// PolicyConditions returns a policy's USING and WITH CHECK, or nils, spelled so that they keep their meaning in a scope.
func PolicyConditions(in catalog.Scope, policy *catalog.Table) (using, withCheck *pg.Node) {
	statements, err := parse.Statements(scope{Scope: in}.viewDefinition(policy))
	assert.NoError(err, "parsing a policy's view")
	condition := func(given bool, i int) *pg.Node {
		return choose(given, statements[0].Node.GetSelectStmt().TargetList[i].GetResTarget().Val, nil)
	}
	return condition(policy.Policy.Using, 0), condition(policy.Policy.Check, 1)
}

// eachPolicy visits the policies of the database, with the text of their conditions, or nil.
func (s scope) eachPolicy(visit func(policy *catalog.Table, using, withCheck any)) {
	text := func(n *pg.Node) any {
		if n == nil {
			return nil
		}
		spelled, err := parse.ExprText(n)
		if err != nil { // as for one that is too deep; no other text would be true, and only this connection need end
			panic(fmt.Errorf("spelling a policy's condition: %w", err))
		}
		return "(" + spelled + ")"
	}
	for _, policy := range catalog.All[*catalog.Table](s.Snapshot) {
		if policy.Policy != nil && s.holds(policy.Parent) {
			using, withCheck := PolicyConditions(s.Scope, policy)
			visit(policy, text(using), text(withCheck))
		}
	}
}

func pgPolicy(s scope, add func(fields)) {
	s.eachPolicy(func(policy *catalog.Table, using, withCheck any) {
		def := policy.Policy
		add(fields{"oid": policy.ID, "polname": def.Name, "polrelid": def.Table, "polcmd": string(rune(def.Command)),
			"polpermissive": !def.Restrictive, "polqual": using, "polwithcheck": withCheck,
			"polroles": choose(def.Roles[0] == catalog.Everybody, []catalog.ID{0}, def.Roles)})
	})
}

func pgPolicies(s scope, add func(fields)) {
	s.eachPolicy(func(policy *catalog.Table, using, withCheck any) {
		def := policy.Policy
		var roles []string
		for _, id := range def.Roles {
			roles = append(roles, choose(id == catalog.Everybody, "public", catalog.Get[*catalog.Role](s.Snapshot, id).Name))
		}
		slices.Sort(roles)
		row := fields{"schemaname": s.schemaName(policy.Parent), "tablename": s.table(def.Table).Name,
			"policyname": def.Name, "permissive": choose(def.Restrictive, "RESTRICTIVE", "PERMISSIVE"),
			"roles": roles, "qual": using, "with_check": withCheck}
		for word, command := range catalog.PolicyCommands {
			if command == def.Command {
				row["cmd"] = strings.ToUpper(word)
			}
		}
		add(row)
	})
}

func rowSecurityActive(s scope, a args) any {
	t := s.table(a.oid(0))
	return t != nil && access.Restricted(s.Snapshot, catalog.Get[*catalog.Role](s.Snapshot, s.UserID), t)
}
