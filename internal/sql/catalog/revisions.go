package catalog

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/types"
)

// Revision 2 of expressions changed the results of these forms:
//
//   - alias.* of a function that returns a scalar;
//   - the test for NULL, and populate_record, of records that share a column with wider ones;
//   - a handler that catches an error of a hexadecimal float, or of RETURN QUERY;
//   - a bare number for a routine's parameter whose domain is an interval with a unit.
//
// A rebuild holds up writes, and may lack a setting that the index was made under, so all else is spared. The parts of a
// form may lie in different routines, so all that an expression reaches is searched as one text.

var (
	starOfAlias   = regexp.MustCompile(`\.\s*\*`)
	readsFields   = regexp.MustCompile(`\bis\s*(not\s*)?null\b|\bnotnull\b|populate_record`)
	mayMixRecords = regexp.MustCompile(`\b(union|intersect|except|values|row|record)\b`)
	readsTables   = regexp.MustCompile(`\b(from|table|using|update|into)\b`)
	// The rows of a subquery in FROM or WITH, or of a join in parentheses, are records of no named type.
	mayDeriveTable = regexp.MustCompile(`(\b(from|join|lateral|using|as|materialized)|,)\s*\(`)
	// So are the rows of these built-in functions.
	tableFunction = regexp.MustCompile(`\bjsonb?_each|\bordinality\b|_to_record`)
	handler       = regexp.MustCompile(`\bexception\s+when\b`)
	dynamicSQL    = regexp.MustCompile(`\bexecute\b`) // which may have any of the forms
	// The type that %TYPE names, and those of a record's fields, cannot be seen.
	mayFailAsBefore = regexp.MustCompile(`float|\b(real|double|query|record)\b|%\s*type\b`)
)

// isUnchangedBetween reports whether only revision 2 lies between two versions, and an expression, with the routines that
// it seems to reach, lacks a part of each of those forms.
func (s *Snapshot) isUnchangedBetween(writer, reader exprversion.Version, expression string) bool {
	writer.Revision++
	if writer.Revision != 2 || writer != reader {
		return false
	}
	texts := s.WithCallees(expression)
	var routines string // apart, since an expression has no FROM
	for _, text := range texts[1:] {
		routines += codeOf(text) + "\n"
	}
	whole := routines + codeOf(expression)
	var named []*Table
	var signatures []*types.Type
	if routines != "" {
		named = slices.DeleteFunc(All[*Table](s), func(t *Table) bool { return IsSystem(t) || !HasWord(routines, t.Name) })
		signatures = s.signatureTypes(texts[1:])
	}

	hasUnit := func(t *types.Type) bool { return t.Is(types.Interval) && t.Mod >= 0 }
	isView := func(t *Table) bool { return t.Kind == View }
	mayHoldFloat := func(t *Table) bool {
		return t.IsType() || slices.ContainsFunc(t.Columns, func(c *Column) bool { return mayBeFloat(c.Type) })
	}
	switch {
	case dynamicSQL.MatchString(routines), starOfAlias.MatchString(routines), slices.ContainsFunc(signatures, hasUnit):
		return false
	case readsTables.MatchString(routines) && slices.ContainsFunc(named, isView): // whose query may have any of the forms
		return false
	case handler.MatchString(routines) && (mayFailAsBefore.MatchString(routines) ||
		slices.ContainsFunc(named, mayHoldFloat) || slices.ContainsFunc(signatures, mayBeFloat)):
		return false
	case !readsFields.MatchString(whole):
		return true
	}
	hasEmptyRows := func(t *Table) bool { return len(t.Columns) == 0 && (t.Kind == Stored || t.Kind == Composite) }
	isRecord := func(t *types.Type) bool { return t.Is(types.Record) }
	functions := len(tableFunction.FindAllString(routines, 2))
	return functions < 2 && !mayMixRecords.MatchString(whole) && !slices.ContainsFunc(texts, hasBareList) &&
		!slices.ContainsFunc(signatures, isRecord) && !slices.ContainsFunc(named, hasEmptyRows) &&
		(len(named)+functions == 0 || !mayDeriveTable.MatchString(routines))
}

func mayBeFloat(t *types.Type) bool {
	if t.Category == types.CategoryArray && t.Elem != nil {
		return mayBeFloat(t.Elem)
	}
	return t.Kind == types.KindFloat || t.Kind == types.KindList || t.IsPolymorphic()
}

// codeOf returns a text in lower case, with blanks for its comments and strings.
func codeOf(text string) string {
	code := []byte(text)
	tokens, _ := parse.Tokens(text) // a body that cannot be divided cannot run either
	for _, token := range tokens {
		switch token.Token {
		case pg.Token_SQL_COMMENT, pg.Token_C_COMMENT, pg.Token_SCONST:
			copy(code[token.Start:], strings.Repeat(" ", int(token.End-token.Start)))
		}
	}
	return strings.ToLower(string(code))
}

// signatureTypes returns the types of the parameters and results of the routines that have some texts.
func (s *Snapshot) signatureTypes(texts []string) (list []*types.Type) {
	for _, r := range All[*Routine](s) {
		if !slices.Contains(texts, s.RoutineText(r)) {
			continue
		}
		list = append(list, s.Type(r.Result))
		for _, p := range r.Params {
			list = append(list, s.Type(p.TypeOID))
		}
	}
	return slices.DeleteFunc(list, func(t *types.Type) bool { return t == nil })
}

// hasBareList reports whether a text has a list in parentheses that belongs neither to a call nor to IN. That may be a
// row, or a subquery whose rows are used whole.
func hasBareList(text string) bool {
	tokens, _ := parse.Tokens(text) // a body that cannot be divided cannot run either
	var bare []bool                 // for each parenthesis or bracket that is open
	afterName := false
	for _, token := range tokens {
		word := strings.ToLower(text[token.Start:token.End])
		switch {
		case word == "(" || word == "[":
			bare = append(bare, word == "(" && !afterName)
		case len(bare) == 0:
		case word == ")" || word == "]":
			bare = bare[:len(bare)-1]
		case word == "," && bare[len(bare)-1]:
			return true
		}
		isName := token.Token == pg.Token_IDENT ||
			token.KeywordKind != pg.KeywordKind_NO_KEYWORD && token.KeywordKind != pg.KeywordKind_RESERVED_KEYWORD
		afterName = word == "in" || isName && word != "return" && word != "next"
	}
	return false
}
