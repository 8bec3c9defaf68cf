package ddl

import (
	"slices"
	"strings"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
)

// machineOf returns Index.Machine for an index that this node is about to fill. It goes by the names in its expressions,
// and in the routines that those may reach, and so may find too many.
func (d *change) machineOf(index *catalog.Index) string {
	text := textOf(catalog.PendingElement{Index: index})
	if text == "" {
		return ""
	}
	unreached := catalog.All[*catalog.Routine](d.Scope().Snapshot)
	for texts := []string{text}; len(texts) > 0; texts = texts[1:] {
		names := calledIn(texts[0])
		if slices.ContainsFunc(names, builtin.DependsOnMachine) {
			return builtin.MachineDigest()
		}
		unreached = slices.DeleteFunc(unreached, func(r *catalog.Routine) bool {
			reached := slices.Contains(names, strings.ToLower(r.Name))
			if reached {
				texts = append(texts, routineText(d.Scope().Snapshot, r))
			}
			return reached
		})
	}
	return ""
}

// calledIn returns, in lower case, the words of a text that stand before a parenthesis, and its operators.
func calledIn(text string) (names []string) {
	tokens, _ := parse.Tokens(text) // a body that cannot be divided cannot run either
	for i, token := range tokens {
		word := text[token.Start:token.End]
		if strings.ContainsAny(word[:1], "^|") || i+1 < len(tokens) && text[tokens[i+1].Start] == '(' {
			names = append(names, strings.ToLower(strings.ReplaceAll(strings.Trim(word, `"`), `""`, `"`)))
		}
	}
	return names
}
