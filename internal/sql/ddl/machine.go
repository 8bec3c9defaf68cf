package ddl

import (
	"slices"
	"strings"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
)

// machineOf returns Index.Machine for an index that this node is about to fill.
func (d *change) machineOf(index *catalog.Index) string {
	for _, text := range d.withCallees(textOf(catalog.PendingElement{Index: index})) {
		if slices.ContainsFunc(calledIn(text), builtin.DependsOnMachine) {
			return builtin.MachineDigest()
		}
	}
	return ""
}

// withCallees returns a text, and those of the routines that it may reach. It goes by their names, and so may find too many.
func (d *change) withCallees(text string) []string {
	if text == "" {
		return nil
	}
	texts := []string{text}
	unreached := catalog.All[*catalog.Routine](d.Scope().Snapshot)
	for i := 0; i < len(texts); i++ {
		names := calledIn(texts[i])
		unreached = slices.DeleteFunc(unreached, func(r *catalog.Routine) bool {
			reached := slices.Contains(names, strings.ToLower(r.Name))
			if reached {
				texts = append(texts, routineText(d.Scope().Snapshot, r))
			}
			return reached
		})
	}
	return texts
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
