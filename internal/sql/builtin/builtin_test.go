package builtin

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func TestSmallQuestionsCannotTakeMuchMemory(t *testing.T) {
	slowtest.Skip(t)
	const megabyte = "repeat('a', 1000000)"
	for _, question := range []string{
		"repeat('abc', 2000000000)",
		"lpad('a', 2000000000)",
		"format('%2000000000s', 'a')",
		"replace(" + megabyte + ", 'a', " + megabyte + ")",
		"regexp_replace(repeat('a', 10000), 'a', " + megabyte + ", 'g')",
		"array_fill(1, '{2000000000}'::int4[])",
		"array_to_string(array_fill(1, '{100000}'::int4[]), " + megabyte + ")",
		"array_fill('a'::text, '{100000}'::int4[])::char(10000000)[]",
		"array_fill('1e100000'::text, '{100000}'::int4[])::numeric[]",
		"string_to_array(repeat('a', 3000000), NULL)",
		"('[' || repeat('1e100000,', 100000) || '1]')::jsonb",
		"(repeat('[', 5000) || repeat(']', 5000))::json",
		"'a' ~ repeat('(a{900})', 1000)",
		"factorial(1000000000)",
		"10.0 ^ 2000000000",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := ask(testEnv(), question)
		runtime.ReadMemStats(&after)
		if code := sqlerr.CodeOf(err); !strings.Contains("54000 54001 22003 2201B", code) || err == nil {
			t.Errorf("%s: got %v, want a limit's error", question, err)
		}
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 10*types.MaxValueBytes { // garbage included
			t.Errorf("%s: allocated %d MiB", question, allocated>>20)
		}
	}
}

func TestQuadraticWorkCanBeCancelled(t *testing.T) {
	env := testEnv()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	env.Context = ctx
	for _, question := range []string{
		"repeat('a', 1000000) LIKE '%' || repeat('a', 500000) || 'b'",
		"('[' || repeat('1,', 100000) || '2]')::jsonb @> ('[' || repeat('2,', 100000) || '2]')::jsonb",
	} {
		if _, _, err := ask(env, question); sqlerr.CodeOf(err) != sqlerr.QueryCanceled {
			t.Errorf("%s: got %v", question, err)
		}
	}
}

func TestWhatWeLackIsRefused(t *testing.T) {
	for _, question := range []string{`'{{1},{2}}'::int[]`, `'aa' ~ '(a)\1'`, `'ab' ~ 'a(?=b)'`, `to_char(4, 'RN')`, `convert_to('a', 'LATIN1')`} {
		if _, _, err := ask(testEnv(), question); sqlerr.CodeOf(err) != sqlerr.FeatureNotSupported {
			t.Errorf("%s: got %v", question, err)
		}
	}
}

func TestParametersTakeTheTypeThatIsNeeded(t *testing.T) {
	for _, c := range []struct {
		operator   string
		left, want *types.Type
	}{
		{"-", types.Int8, types.Int8}, {"=", types.UUID, types.UUID}, {"=", types.Varchar, types.Text}, {"=", mood, mood},
		{"+", types.Timestamptz, types.Interval}, {"->", types.JSONB, types.Text}, {"@>", types.Int4.Array(), types.Int4.Array()},
	} {
		if f, err := Operator(c.operator, c.left, types.Unknown); err != nil || !f.Args[1].Is(c.want) {
			t.Errorf("%s %s $1: got %v, %v; want %s", c.left, c.operator, f, err, c.want)
		}
	}
}

// The answers are PostgreSQL's, for f OVER (ORDER BY x) on these rows.
func TestWindowFunctions(t *testing.T) {
	rows := []int64{10, 20, 20, 30, 40}
	peers := [][3]int{{0, 1, 0}, {1, 3, 1}, {1, 3, 1}, {3, 4, 2}, {4, 5, 3}} // start, end, group
	const x = -1
	for _, c := range []struct {
		name string
		args []int64
		want string
	}{
		{"row_number", nil, "1 2 3 4 5"}, {"rank", nil, "1 2 2 4 5"}, {"dense_rank", nil, "1 2 2 3 4"},
		{"percent_rank", nil, "0 0.25 0.25 0.75 1"}, {"cume_dist", nil, "0.2 0.6 0.6 0.8 1"},
		{"ntile", []int64{3}, "1 1 2 2 3"}, {"ntile", []int64{9}, "1 2 3 4 5"},
		{"lag", []int64{x}, "null 10 20 20 30"}, {"lead", []int64{x, 2}, "20 30 40 null null"}, {"lag", []int64{x, 2, 7}, "7 7 10 20 20"},
		{"first_value", []int64{x}, "10 10 10 10 10"}, {"last_value", []int64{x}, "10 20 20 30 40"}, {"nth_value", []int64{x, 3}, "null 20 20 20 20"},
	} {
		f := must(Function(c.name, of(types.Int4, types.Int4, types.Int4)[:len(c.args)]))
		var got []string
		for i, p := range peers {
			w := WindowRow{Index: i, Rows: len(rows), PeerStart: p[0], PeerEnd: p[1], PeerGroup: p[2], FrameEnd: p[1]}
			w.Arg = func(row, arg int) (value, error) {
				if c.args[arg] == x {
					return types.NewInt(rows[row]), nil
				}
				return types.NewInt(c.args[arg]), nil
			}
			got = append(got, f.Result.Format(nil, must(f.Window(&w))))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s%v = %v, want %s", c.name, c.args, got, c.want)
		}
	}
}

// FuzzTextArguments calls every scalar function that takes text, with whatever else it needs read from
// the same strings. Any error will do; a panic or text that is not UTF-8 will not.
func FuzzTextArguments(f *testing.F) {
	for _, name := range scalarNames {
		for i, s := range samples[name] {
			f.Add(s, pictures[i%len(pictures)], int16(i))
			f.Add(s, numberPictures[i%len(numberPictures)], int16(-i))
			f.Add(regexps[i%len(regexps)], s, int16(2))
		}
	}
	env := testEnv()
	f.Fuzz(func(t *testing.T, first, second string, n int16) {
		parsed := [2]map[*types.Type]value{{}, {}}
		for _, typ := range types.All() {
			for i, s := range []string{first, second} {
				if typ.IsInteger() || typ == types.Numeric && len(s) > 40 || typ == types.Numeric && strings.ContainsAny(s, "eE") {
					s = fmt.Sprint(n % 200) // large numbers only make it slow
				}
				parsed[i][typ], _ = typ.Parse(env, s)
			}
		}
		for _, overloads := range declared {
			for _, fn := range overloads {
				if fn.Eval == nil && fn.Name != "format" {
					continue
				} else if fn.Eval == nil {
					fn = must(Function("format", of(types.Text, types.Text)))
				}
				args := make([]value, len(fn.Args))
				for i, typ := range fn.Args {
					args[i] = parsed[i%2][typ]
				}
				if v, err := fn.Call(env, args); err == nil && fn.Result == types.Text && types.CheckText(v.Str()) != nil {
					t.Errorf("%s%v gave %q", fn.Name, fn.Args, v.Str())
				}
			}
		}
	})
}
