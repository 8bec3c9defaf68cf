package plan

import (
	"slices"
	"strings"

	"regionfast/internal/sql/builtin"
)

// A read of the past has old rows, but the present's clock, catalog and sequences. This file notes where a plan asks
// for those, so that a policy or a view cannot show a role an old row that it hid at the time.

// ofTheSession are the functions that are not immutable only because they depend on the session's role or settings.
var ofTheSession = strings.Fields(`current_user session_user current_database current_setting
	date_part date_trunc extract make_timestamptz overlaps to_char to_date to_number to_timestamp generate_series
	array_to_string concat concat_ws convert_from convert_to format quote_literal quote_nullable pg_typeof
	array_to_json row_to_json to_json to_jsonb json_build_array json_build_object jsonb_build_array jsonb_build_object`)

// readsPresent reports whether a built-in function may give the same session another answer at another time.
func readsPresent(f *builtin.Func) bool {
	if f.Volatility == builtin.Immutable || f.Eval == nil && f.Rows == nil {
		return false
	}
	isOperator := f.Name[0] < 'a' || f.Name[0] > 'z'
	return !isOperator && !slices.Contains(ofTheSession, f.Name)
}

// readPresent notes that what is being bound asks for something that has no past.
func (b *builder) readPresent() {
	b.presentReads++
	b.plan.ReadsPresent = true
	if len(b.inPolicies) > 0 {
		b.plan.PolicyOfPresent = tableByID(b.Scope, b.inPolicies[0].Policy.Table)
	}
}
