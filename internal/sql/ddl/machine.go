package ddl

import (
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
)

// machineOf returns Index.Machine for an index that this node is about to fill.
func (d *change) machineOf(index *catalog.Index) string {
	if d.Scope().DependsOnMachine(textOf(catalog.PendingElement{Index: index})) {
		return builtin.MachineDigest()
	}
	return ""
}
