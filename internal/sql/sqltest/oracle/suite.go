package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/sqltest"
)

// applicationFiles are the files of PostgreSQL's regression suite that concern application SQL. The others test its
// storage, its administration, its own catalog, or the geometric and text-search types.
var applicationFiles = strings.Fields(`aggregates alter_table arrays async bit boolean case char comments constraints
	copy2 copydml copyselect create_aggregate create_function_sql create_procedure create_table create_table_like create_view
	date delete domain drop_if_exists enum errors expressions fast_default float4 float8 foreign_key functional_deps
	generated groupingsets horology identity indexing inet insert insert_conflict int2 int4 int8 interval join
	json jsonb limit matview merge name namespace numeric numerology partition_info plancache plpgsql polymorphism portals
	prepare rangefuncs regex returning rowsecurity rowtypes select select_distinct select_distinct_on select_having
	select_implicit select_into sequence strings subselect temp text time timestamp timestamptz transactions triggers
	truncate tsrf union updatable_views update uuid varchar window with`)

// suiteSetup follows the suite's own setup. It makes the indexes that later files rely on for their speed.
const suiteSetup = `CREATE INDEX ON onek (unique1); CREATE INDEX ON onek (unique2); CREATE INDEX ON onek (hundred);
	CREATE INDEX ON tenk1 (unique1); CREATE INDEX ON tenk1 (unique2); CREATE INDEX ON tenk1 (hundred);
	CREATE INDEX ON tenk1 (thousand, tenthous); CREATE INDEX ON tenk2 (unique1); ANALYZE; SET statement_timeout = '3s';`

// tally counts the statements that PostgreSQL runs without an error.
type tally struct{ same, unsupported, otherError, different int }

func (t tally) String() string {
	all := t.same + t.unsupported + t.otherError + t.different
	return fmt.Sprintf("%5d of %5d the same (%.1f%%); %4d fail with 0A000, %4d with another code; %3d differ",
		t.same, all, 100*float64(t.same)/float64(max(all, 1)), t.unsupported, t.otherError, t.different)
}

// runSuite runs files of the regression suite in a folder on both systems, and prints each statement that differs.
func runSuite(folder string, names []string) error {
	if len(names) == 0 {
		names = applicationFiles
	}
	var total tally
	for _, name := range names {
		var own tally
		err := withDatabase(func(url string) error { return runFile(url, folder, name, &own) })
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf("== %-20s %v\n", name, own)
		total = tally{total.same + own.same, total.unsupported + own.unsupported,
			total.otherError + own.otherError, total.different + own.different}
	}
	fmt.Printf("== %-20s %v\n", "all", total)
	return nil
}

func runFile(url, folder, name string, count *tally) error {
	server, err := sqltest.StartServer(memkv.New())
	if err != nil {
		return err
	}
	defer server.Stop()
	theirs := &suiteClient{url: url}
	ours := &suiteClient{url: server.URL("admin")}
	defer theirs.close()
	defer ours.close()

	setup, setupErr := os.ReadFile(filepath.Join(folder, "sql", "test_setup.sql"))
	text, err := os.ReadFile(filepath.Join(folder, "sql", name+".sql"))
	if err = errors.Join(setupErr, err); err != nil {
		return err
	}
	for _, st := range splitPsql(folder, string(setup)+suiteSetup) {
		if _, err := ours.run(st); !withheld(st, err) {
			theirs.run(st)
		}
	}
	for _, st := range splitPsql(folder, string(text)) {
		got, err := ours.run(st)
		if withheld(st, err) {
			theirs.run(psqlStatement{sql: "SELECT 1 / 0"}) // so that its transaction fails too
			continue
		}
		want, theirErr := theirs.run(st)
		shown := strings.Join(strings.Fields(st.sql), " ")
		show := func(verdict string, got, want []string) {
			for len(got) > 0 && len(want) > 0 && got[0] == want[0] {
				got = got[1:]
				want = want[1:]
			}
			fmt.Printf("%s: %s %.300s\n\t got: %.300q\n\twant: %.300q\n", name, verdict, shown, clipped(got), clipped(want))
		}
		switch {
		case strings.HasPrefix(strings.ToLower(shown), "explain"):
		case theirErr != nil && err == nil:
			fmt.Printf("%s: ACCEPTED %.300s\n\t%v\n", name, shown, theirErr)
		case theirErr != nil && codeOf(err) != codeOf(theirErr) && !isRefusal(err):
			fmt.Printf("%s: MISCODED %.300s\n\t got: %v\n\twant: %v\n", name, shown, err, theirErr)
		case theirErr != nil:
		case err != nil:
			if isRefusal(err) {
				count.unsupported++
			} else {
				count.otherError++
			}
			fmt.Printf("%s: FAILED %.300s\n\t%v\n", name, shown, err)
		case !slices.Equal(sorted(got), sorted(want)):
			count.different++
			show("DIFFERS", sorted(got), sorted(want))
		case !slices.Equal(got, want) && endsInOrderBy.MatchString(st.sql):
			count.same++ // rows that tie may come in any order, so a person must judge
			show("REORDERED", got, want)
		case ours.heading != theirs.heading:
			count.same++
			show("RETITLED", []string{ours.heading}, []string{theirs.heading})
		default:
			count.same++
		}
	}
	return nil
}

func isRefusal(err error) bool { return codeOf(err) == "0A000" }

func codeOf(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

// withheld reports whether -in-step keeps a statement from PostgreSQL, given our error. It still gets a GRANT on a
// schema, as it needs those and we do not.
func withheld(st psqlStatement, ours error) bool {
	return *inStep && isRefusal(ours) && !strings.HasPrefix(st.sql, "GRANT ALL ON SCHEMA")
}

// endsInOrderBy matches a statement whose last ORDER BY is outside all brackets, if that has none itself.
var endsInOrderBy = regexp.MustCompile(`(?is)\border\s+by\b[^()]*$`)

func sorted(rows []string) []string { return slices.Sorted(slices.Values(rows)) }

func clipped(rows []string) []string { return rows[:min(len(rows), 8)] }

// suiteClient connects again whenever it has lost its connection.
type suiteClient struct {
	url  string
	conn *pgconn.PgConn
	// heading is the last statement's tag, the names of its columns, and the notices that its routines raised.
	heading string
}

func (c *suiteClient) close() {
	if c.conn != nil {
		c.conn.Close(context.Background())
	}
}

func (c *suiteClient) connect(ctx context.Context) error {
	config, err := pgconn.ParseConfig(c.url)
	if err != nil {
		return err
	}
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if n.Severity == "NOTICE" && !systemNotice.MatchString(n.Message) {
			c.heading += n.Message + "; "
		}
	}
	c.conn, err = pgconn.ConnectConfig(ctx, config)
	return err
}

// systemNotice matches the notices that no routine has raised.
var systemNotice = regexp.MustCompile(`skipping|cascades to|^merging|temporary view|converted to|will rename`)

// run returns a statement's rows.
func (c *suiteClient) run(st psqlStatement) (rows []string, err error) {
	ctx := context.Background()
	c.heading = ""
	if c.conn == nil || c.conn.IsClosed() {
		if err := c.connect(ctx); err != nil {
			return nil, err
		}
	}
	if st.copies {
		_, err := c.conn.CopyFrom(ctx, strings.NewReader(st.data), st.sql)
		return nil, err
	}
	if copiesOut.MatchString(st.sql) {
		var out strings.Builder
		_, err := c.conn.CopyTo(ctx, &out, st.sql)
		return slices.Sorted(strings.Lines(out.String())), err
	}
	results, err := c.conn.Exec(ctx, st.sql).ReadAll()
	for _, result := range results {
		c.heading += result.CommandTag.String()
		for _, field := range result.FieldDescriptions {
			c.heading += "|" + field.Name
		}
		for _, values := range result.Rows {
			var line strings.Builder
			for _, value := range values {
				if value == nil {
					value = []byte("NULL")
				}
				line.WriteString(string(value) + "|")
			}
			rows = append(rows, line.String())
		}
	}
	return rows, err
}

// psqlStatement is a statement of a psql script.
type psqlStatement struct {
	sql    string
	copies bool // it is COPY FROM, of data
	data   string
}

var (
	// psqlToken matches a comment, a command of psql's, a quoted text, the start of a dollar quote, a word, or one byte.
	psqlToken = regexp.MustCompile(`(?is)^(?:--[^\n]*|/\*.*?\*/|\\[^;\n][^\n]*|e'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|\$\w*\$|\w+|.)`)
	copiesIn  = regexp.MustCompile(`(?is)^copy\b.*\bfrom\s+(stdin|stdout|:'filename')`)
	copiesOut = regexp.MustCompile(`(?is)^copy\b.*\bto\s+stdout`)
	dataFile  = regexp.MustCompile(`^\\set filename :abs_srcdir '(.*)'`)
	atomic    = regexp.MustCompile(`(?is)\bbegin\s+atomic\b`)
	ended     = regexp.MustCompile(`(?is)(;|atomic)\s*end\s*$`)
)

// splitPsql divides a script into statements. Of psql's own commands it knows only how the suite names a data file.
func splitPsql(folder, text string) (list []psqlStatement) {
	var sql strings.Builder
	var file []byte
	depth := 0
	for text != "" {
		token := psqlToken.FindString(text)
		if len(token) > 1 && token[0] == '$' {
			body, _, _ := strings.Cut(text[len(token):], token)
			token = text[:min(len(body)+2*len(token), len(text))]
		}
		text = text[len(token):]
		inBody := token == ";" && atomic.MatchString(sql.String()) && !ended.MatchString(sql.String())
		switch {
		case strings.HasPrefix(token, "--"):
		case dataFile.MatchString(token):
			file, _ = os.ReadFile(filepath.Join(folder, dataFile.FindStringSubmatch(token)[1]))
		case token == ";" && depth <= 0 && !inBody, strings.HasPrefix(token, `\g`):
			st := psqlStatement{sql: strings.TrimSpace(sql.String())}
			st.copies = copiesIn.MatchString(st.sql)
			if st.copies && strings.Contains(st.sql, ":'filename'") {
				st.sql = strings.Replace(st.sql, ":'filename'", "stdin", 1)
				st.data = string(file)
			} else if end := strings.Index(text, "\n\\."); st.copies && end >= 0 {
				_, st.data, _ = strings.Cut(text[:end+1], "\n")
				text = text[end+1:]
			}
			list = append(list, st)
			sql.Reset()
			depth = 0
		case token[0] != '\\':
			depth += map[string]int{"(": 1, ")": -1}[token]
			sql.WriteString(token)
		}
	}
	return list
}
