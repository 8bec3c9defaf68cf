package catalog

import (
	"cmp"
	"slices"
)

// A row security policy is kept as a view that nobody can name:
//
//	SELECT <USING>, <WITH CHECK> FROM <its table>
//
// So the names in its conditions keep their meaning, and what it rests on cannot be dropped, as for any view.

// PolicyDef is what a policy has besides its view.
type PolicyDef struct {
	Name        string
	Table       ID
	Command     PolicyCommand
	Restrictive bool `json:",omitempty"`
	Roles       []ID // Everybody stands for PUBLIC
	// Using and Check say which conditions were given. The view has TRUE in the place of one that was not.
	Using, Check bool
}

// PolicyCommand is what a policy is for. It is pg_policy.polcmd.
type PolicyCommand byte

// The commands of policies.
const (
	ForAll    PolicyCommand = '*'
	ForSelect PolicyCommand = 'r'
	ForInsert PolicyCommand = 'a'
	ForUpdate PolicyCommand = 'w'
	ForDelete PolicyCommand = 'd'
)

// PolicyCommands has each command under its keyword, in lower case.
var PolicyCommands = map[string]PolicyCommand{
	"all": ForAll, "select": ForSelect, "insert": ForInsert, "update": ForUpdate, "delete": ForDelete,
}

// Policies returns a table's policies, in order of name.
func (s *Snapshot) Policies(table ID) []*Table {
	s.reads.note(policiesEntry, table, "")
	all := All[*Table](s.Unnoted())
	list := slices.DeleteFunc(all, func(t *Table) bool { return t.Policy == nil || t.Policy.Table != table })
	slices.SortFunc(list, func(a, b *Table) int { return cmp.Compare(a.Policy.Name, b.Policy.Name) })
	return list
}
