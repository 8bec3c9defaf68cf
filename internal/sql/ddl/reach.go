package ddl

import (
	"regexp"
	"slices"
	"strings"

	"regionfast/internal/sql/catalog"
)

// castTarget finds the names of types in a stored expression. Only there can it name a relation, for its row's type.
var castTarget = regexp.MustCompile(`(::| AS )("[^"]*"|[^\s"(),])+`)

// sameReach reports whether the routines and relations that a pending element's expressions may reach, through casts,
// bodies of routines, views and CHECKs of domains, are the same for others. It goes by names, and so may find too many.
func (d *change) sameReach(trial catalog.PendingElement) bool {
	text := textOf(trial)
	if text == "" || trial.Check != nil && trial.Check.ID == 0 {
		return true
	}
	ours, theirs := d.Scope().Snapshot, d.Committed()
	objects := slices.Concat(catalog.All[catalog.Object](ours), catalog.All[catalog.Object](theirs))
	reached := map[catalog.Object]bool{}
	for texts := []string{text}; len(texts) > 0; texts = texts[1:] {
		all := strings.ToLower(strings.ReplaceAll(texts[0], `""`, `"`))
		relations := all
		if texts[0] == text {
			relations = strings.ToLower(strings.ReplaceAll(strings.Join(castTarget.FindAllString(text, -1), " "), `""`, `"`))
		}
		for _, object := range objects {
			switch o := object.(type) {
			case *catalog.Routine:
				if reached[o] || !catalog.HasWord(all, o.Name) {
					continue
				} else if !ours.Has(o) || !theirs.Has(o) {
					return false
				}
				reached[o] = true
				texts = append(texts, ours.RoutineText(o))
			case *catalog.Table:
				if reached[o] || !catalog.HasWord(relations, o.Name) && !(o.IsType() && catalog.HasWord(all, o.Name)) {
					continue
				} else if !sameRelation(catalog.Get[*catalog.Table](ours, o.ID), catalog.Get[*catalog.Table](theirs, o.ID)) {
					return false
				}
				reached[o] = true
				texts = append(texts, relationText(ours, o))
			}
		}
	}
	return true
}

func sameRelation(a, b *catalog.Table) bool {
	return a != nil && b != nil && a.Name == b.Name && a.Parent == b.Parent && slices.EqualFunc(a.Columns, b.Columns, sameColumn) &&
		(a.View == nil || b.View == nil || a.View.Query == b.View.Query)
}

// relationText returns a text with the names of what a view, a domain or a composite type uses.
func relationText(s *catalog.Snapshot, t *catalog.Table) string {
	var text string
	if t.View != nil {
		text = t.View.Query
	}
	for _, c := range t.Columns {
		text += " " + s.NameOfType(c.TypeOID)
	}
	if t.Kind == catalog.Domain {
		for _, c := range t.Checks {
			text += " " + c.Expr
		}
	}
	return text
}
