package session

import "testing"

// PostgreSQL flattens such an array. Taking its rows for the arguments would give another answer.
func TestVariadicRefusesAnArrayOfArrays(t *testing.T) {
	c, _ := open(t)
	for _, call := range []string{"json_build_array(VARIADIC ARRAY[a])", "concat(VARIADIC ARRAY[a, a])",
		"format('%s', VARIADIC ARRAY[ARRAY[1, 2]])", "num_nonnulls(VARIADIC ARRAY[[1, 2], [3, 4]])"} {
		c.expectError("SELECT "+call+" FROM (VALUES ('{1,2}'::int[])) v(a)", "0A000")
	}
	c.expect("SELECT concat(VARIADIC ARRAY[1, 2]), format('%s %s', VARIADIC ARRAY['a', 'b'])", "12|a b; SELECT 1")
}
