package catalog

import (
	"regexp"
	"strings"

	"regionfast/internal/base/exprversion"
)

// Revision 2 of expressions changed two forms: alias.* of a function that returns a scalar, and the test for NULL of
// records that share a column with wider ones. A rebuild holds up writes, and may lack a setting that the index was made
// under, so all else is spared.
var (
	starOfAlias  = regexp.MustCompile(`\.\s*\*`)
	testForNull  = regexp.MustCompile(`\b(is\s+(not\s+)?|is|not)null\b`)
	sharesColumn = regexp.MustCompile(`\b(union|values|row)\b`)
	// It also changed what a routine returns that catches an error of a hexadecimal float, or of RETURN QUERY.
	catchesChange = regexp.MustCompile(`(?s)\b(float[48]?|real|double|query)\b.*\bexception\s+when\b`)
)

// isUnchangedSince reports whether only revision 2 has come since a version, and neither an expression nor any routine
// that it seems to reach has one of those forms.
func (s *Snapshot) isUnchangedSince(writer exprversion.Version, expression string) bool {
	writer.Revision++
	if writer.Revision != 2 || writer != exprversion.Current {
		return false
	}
	for i, text := range s.WithCallees(expression) {
		text = strings.ToLower(text)
		isRoutine := i > 0 // an expression has no FROM
		if isRoutine && (starOfAlias.MatchString(text) || catchesChange.MatchString(text)) ||
			testForNull.MatchString(text) && sharesColumn.MatchString(text) {
			return false
		}
	}
	return true
}
