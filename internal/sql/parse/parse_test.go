package parse

import (
	"errors"
	"strings"
	"testing"

	"regionfast/internal/sql/sqlerr"
)

func code(err error) string {
	var e *sqlerr.Error
	if errors.As(err, &e) {
		return string(e.Code)
	}
	return ""
}

func TestStatementsAreSplitAtSemicolons(t *testing.T) {
	const sql = " SELECT ';' ;;\n COMMIT \n"
	got, err := Statements(sql)
	if err != nil || len(got) != 2 {
		t.Fatal(got, err)
	}
	for i, want := range []string{"SELECT ';'", "COMMIT"} {
		if got[i].Text != want || !strings.HasPrefix(sql[got[i].Offset:], want) {
			t.Errorf("statement %d is %q at %d", i, got[i].Text, got[i].Offset)
		}
	}
}

func TestBadText(t *testing.T) {
	for sql, want := range map[string]string{"SELEC 1": "42601", "SELECT '\xff'": "22021", "DELETE FROM t\x00 WHERE false": "22021"} {
		if _, err := Statements(sql); code(err) != want {
			t.Errorf("%q: got %v, want %s", sql, err, want)
		}
	}
}

// Without the guard, the long form of most of these kills the test binary.
func TestDeepTreesAreRefused(t *testing.T) {
	for _, shape := range []struct{ head, before, middle, after string }{
		{"SELECT ", "1+", "1", ""},
		{"SELECT ", "- + ", "a", ""},
		{"SELECT ", "", "1", "::int"},
		{"SELECT ", "NOT ", "true", ""},
		{"SELECT ", "f(1,", "1", ")"},
		{"SELECT ", "(SELECT ", "1", ")"},
		{"SELECT ", "f(1,2)+", "1", ""},
		{"SELECT ", "t./**/case+t.when+t.end+", "1", ""},
		{"SELECT ", "CASE WHEN a THEN ", "1", " END"},
		{"SELECT ", "CASE WHEN a THEN 1 END+", "1", ""},
		{"SELECT ARRAY", "[1,", "1", "]"},
		{"", "SELECT 1,2 UNION ", "SELECT 1,2", ""},
		{"", "SELECT 1 case,2 UNION SELECT 1 end,2 UNION ", "SELECT 1,2", ""},
		{"SELECT FROM ", "a CROSS JOIN ", "a", ""},
	} {
		for n, want := range map[int]string{200: "", 40000: "54001"} {
			sql := shape.head + strings.Repeat(shape.before, n) + shape.middle + strings.Repeat(shape.after, n)
			if n == 200 && strings.HasPrefix(shape.before, "[") {
				sql = shape.head + strings.Repeat("[", n) + "1" + strings.Repeat("]", n)
			}
			if _, err := Statements(sql); code(err) != want {
				t.Errorf("%v × %d: got %v, want %q", shape, n, err, want)
			}
		}
	}
}

// Without the guard, the long form of the first two kills the test binary.
func TestDeepTreesAreNotTurnedBackIntoText(t *testing.T) {
	for _, shape := range []struct{ before, after string }{{"a[", "]"}, {"(", ").a"}, {"", "+a"}, {"NOT ", ""}} {
		for n, want := range map[int]string{150: "", 1980: "54001"} {
			const needsBrackets = "((a OR b) IS NULL)"
			all, err := Statements("SELECT " + strings.Repeat(shape.before, n) + needsBrackets + strings.Repeat(shape.after, n))
			if err != nil {
				t.Fatal(err)
			}
			if _, err := Text(all[0].Node); code(err) != want {
				t.Errorf("%v × %d: got %v, want %q", shape, n, err, want)
			}
		}
	}
}

func TestTextThatWouldFillTheMemoryIsRefused(t *testing.T) {
	if _, err := Statements("VALUES " + strings.Repeat("(1),", maxTokens/4) + "(1)"); code(err) != "54000" {
		t.Error(err)
	}
	if _, err := Statements("SELECT '" + strings.Repeat("long word ", maxTokens/4) + "'"); err != nil {
		t.Error(err)
	}
}

func TestTextThatWouldKeepTheScannerBusyIsRefused(t *testing.T) {
	for _, signs := range []string{"-+", "+", "/*", "+/**/", "-/**/"} {
		if err := checkOperators("SELECT " + strings.Repeat(signs, 100_000) + "1"); code(err) != "54001" {
			t.Errorf("%s: %v", signs, err)
		}
	}
	if _, err := Statements("SELECT '" + strings.Repeat("-=", 100_000) + strings.Repeat("http://a+b/", 100_000) + "'"); err != nil {
		t.Error(err)
	}
}

func TestChainsThroughAndOrAreDeep(t *testing.T) {
	for _, sql := range []string{
		"SELECT a" + strings.Repeat(" BETWEEN 1 AND 2 IS NULL", 5000),
		"SELECT FROM t" + strings.Repeat(" JOIN t ON a OR b", 5000),
		"SELECT " + strings.Repeat("a OR b AND (", 1000) + "c" + strings.Repeat(")", 1000),
	} {
		if err := checkDepth(sql); code(err) != "54001" {
			t.Errorf("%.40s: %v", sql, err)
		}
	}
}

func TestLongFlatTextIsAccepted(t *testing.T) {
	for _, sql := range []string{
		"INSERT INTO t VALUES " + strings.Repeat("(-1, NULL, 'a'::text), ", 5000) + "(1, 2, 3)",
		"SELECT CASE " + strings.Repeat("WHEN id = 1 THEN 2 ", 5000) + "END",
		strings.Repeat("SELECT 1 UNION SELECT 2 FROM t;", 5000),
		"SELECT 1" + strings.Repeat("+1", maxDepth-1),
		"SELECT FROM t WHERE " + strings.Repeat("(a = 1 AND b = 2) OR ", 20_000) + "false",
		"SELECT FROM t WHERE " + strings.Repeat("a BETWEEN 1 AND 2 AND NOT b OR ", 5000) + "false",
	} {
		if _, err := Statements(sql); err != nil {
			t.Errorf("%.40s: %v", sql, err)
		}
	}
}
