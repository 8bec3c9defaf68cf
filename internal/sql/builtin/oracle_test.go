package builtin

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

var (
	postgres = flag.String("postgres", "", "the URL of a PostgreSQL 15 database with the locale C.UTF-8, to compare with")
	rounds   = flag.Int("rounds", 3, "with -postgres: how many times to call every overload")
	seed     = flag.Uint64("seed", 1, "of the generated questions")
	rewrite  = flag.Bool("rewrite", false, "with -postgres: record its answers")
)

// Each line of these files is a question, a tab, and PostgreSQL's answer.
const (
	written   = "testdata/written.txt"
	generated = "testdata/generated.txt"
)

type exchange struct{ question, answer string }

func load(t *testing.T, path string) (exchanges []exchange) {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(data)) {
		question, answer, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		exchanges = append(exchanges, exchange{question, answer})
	}
	return exchanges
}

// TestAgainstPostgreSQL checks our answers against those that were recorded, or with -postgres against a
// live server's. To add a case, put its question in written.txt and run with -postgres and -rewrite.
func TestAgainstPostgreSQL(t *testing.T) {
	env := testEnv()
	for _, path := range []string{written, generated} {
		exchanges := load(t, path)
		if *postgres != "" {
			if path == generated {
				exchanges = generate(*seed, *rounds)
			}
			askPostgreSQL(t, exchanges)
		}
		var recording strings.Builder
		for _, e := range exchanges {
			ours := ourAnswer(env, e.question)
			if ours != e.answer && !(strings.HasPrefix(e.question, misspelt) && strings.HasPrefix(ours, "ERROR")) {
				t.Errorf("%s\n\tours:   %.300s\n\ttheirs: %.300s", e.question, ours, e.answer)
			}
			fmt.Fprintf(&recording, "%s\t%s\n", e.question, e.answer)
		}
		t.Logf("%s: %d questions", path, len(exchanges))
		if *rewrite {
			if err := os.WriteFile(path, []byte(recording.String()), 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func generate(seed uint64, rounds int) (exchanges []exchange) {
	g := generator{rand.New(rand.NewPCG(seed, 0))}
	for range rounds {
		for _, question := range g.round() {
			exchanges = append(exchanges, exchange{question: question})
		}
	}
	return exchanges
}

func askPostgreSQL(t *testing.T, exchanges []exchange) {
	conn, err := pgconn.Connect(t.Context(), *postgres)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	setup := "SET TimeZone = '" + testZone + "'; SET statement_timeout = '5s'; DROP TYPE IF EXISTS mood; CREATE TYPE mood AS ENUM ('sad', 'so so', 'happy')"
	if err := conn.Exec(t.Context(), setup).Close(); err != nil {
		t.Fatal(err)
	}
	for i, e := range exchanges {
		formats := []int16{0}
		if strings.HasPrefix(e.question, inBinary) {
			formats[0] = 1
		}
		reader := conn.ExecParams(t.Context(), fmt.Sprintf("SELECT %s LIMIT %d", e.question, maxRows), nil, nil, nil, formats)
		fields := reader.FieldDescriptions()
		result := reader.Read()
		if refusal, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
			exchanges[i].answer = "ERROR " + refusal.Code
			continue
		} else if result.Err != nil {
			t.Fatalf("%s: %v", e.question, result.Err)
		}
		var rows [][]byte
		for _, row := range result.Rows {
			rows = append(rows, row[0])
		}
		exchanges[i].answer = describe(fields[0].DataTypeOID, rows)
	}
}
