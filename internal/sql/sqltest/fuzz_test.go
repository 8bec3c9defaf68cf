package sqltest

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

// fuzzSchema has the tables that most of the scripts' statements name.
const fuzzSchema = `
	CREATE TABLE d (id int PRIMARY KEY, name varchar(10) NOT NULL, parent int REFERENCES d ON DELETE CASCADE);
	CREATE TABLE e (id serial PRIMARY KEY, d int REFERENCES d, name text, pay numeric(8,2) CHECK (pay > 0), hired date);
	CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE, n int NOT NULL DEFAULT 7, c varchar(3), v text, a text);
	CREATE INDEX ON e (d, pay DESC); CREATE VIEW v AS SELECT id, name FROM e;
	INSERT INTO d VALUES (1, 'a', NULL), (2, 'b', 1); INSERT INTO e VALUES (1, 2, 'x', 1.5, NULL); INSERT INTO t VALUES (1, 'a'), (2, NULL);
	SET statement_timeout = 200`

// FuzzStatements splices the words of the scripts' statements together, which parses far more often
// than changed bytes do. No statement may end its connection, as a panic would, or be an internal error.
func FuzzStatements(f *testing.F) {
	var corpus [][]string
	all := scripts(f)
	for _, path := range slices.Sorted(maps.Keys(all)) {
		for _, step := range all[path] {
			if input := strings.TrimPrefix(step.Input, differsPrefix); !strings.HasPrefix(input, "wire:") && !strings.Contains(input, "statement_timeout") && !strings.Contains(path, "generated") {
				corpus = append(corpus, strings.Fields(strings.NewReplacer("\\\n", "", "(", " ( ", ")", " ) ", ",", " , ", "::", " ::").Replace(input)))
			}
		}
	}
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		client, random := connect(t, serve(t, memkv.New()), "admin"), NewGenerator(seed).random
		expect(t, client, fuzzSchema)
		for range 500 {
			words := corpus[random.IntN(len(corpus))]
			for range 1 + random.IntN(2) {
				other := corpus[random.IntN(len(corpus))]
				at, from := random.IntN(len(words)+1), random.IntN(len(other))
				words = slices.Concat(words[:at], other[from:min(len(other), from+random.IntN(3))], words[min(len(words), at+random.IntN(3)):])
			}
			statement := strings.Join(words, " ")
			got, err := client.Play(statement)
			if err != nil || slices.Contains(got, "ERROR XX000") {
				t.Fatalf("%s: %v %s", statement, err, client.Message)
			}
			client.Play("ROLLBACK; SET statement_timeout = 200")
		}
	})
}
