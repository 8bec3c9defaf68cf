package sqltest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

// NewReportGenerator returns a generator of queries over tables that are large enough for sweeps, spills, sliding frames
// and narrowed joins.
func NewReportGenerator(seed uint64) *Generator {
	return &Generator{random: rand.New(rand.NewPCG(seed, 0)), reports: true}
}

// reportGrammar has the ways to spell each <name>. A <number> in it is a random number below that.
var reportGrammar = map[string][]string{
	"table": {"plain", "parted", "named", "(SELECT * FROM plain WHERE k <> <9>)", "joined"},
	"key":   {"k", "s", "id % <300>1", "n", "k, s", "lo / 7", "date_trunc('month', day)", "id"},
	"total": {
		"count(*)", "count(a.n)", "sum(a.n)", "sum(a.free)", "avg(a.n)", "sum(a.lo)", "min(a.s)", "max(a.n)", "max(a.day)",
		"sum(a.n) FILTER (WHERE a.k > <9>)", "bool_and(a.k < 8)", "bit_xor(a.lo)", "var_pop(a.lo)",
		"sum(a.id * 9000000000000000)", "sum(a.n * 100000000000000)", "sum(a.k * interval '1 hour')",
	},
	"aggregate": {
		"<total>", "<total>", "<total>", "<total>", "count(DISTINCT a.k)", "count(DISTINCT a.free)", "sum(DISTINCT a.n)",
		"avg(DISTINCT a.k) FILTER (WHERE a.lo > <500>)", "string_agg(a.s, '' ORDER BY a.id)",
	},
	"list": {"<500>, <500>, <500>, <9>, <9>, <9>, <500>, <500>, <500>, <9>", "<list>, NULL", "<list>, <9> + 1"},
	"not":  {"", "NOT"},
	"less": {"<", "<="},
	"filter": {
		"true", "true", "a.k = <9>", "a.k > <9>", "a.id BETWEEN <100> AND <400>", "a.n < <50>", "a.s LIKE '%<9>%'", "a.lo <not> IN (<list>)",
		"a.k::int8 <not> IN (<list>)", "a.day < timestamptz '2026-06-1<9>'", "a.lo > (SELECT avg(lo) FROM <table> z)",
		"a.k <not> IN (SELECT lo FROM <table> z WHERE id < <99>)", "'plain'::regclass::text <> a.s",
		"(a.k, a.s) <not> IN (SELECT k, s FROM <table> z WHERE id < <99>)", "(<filter> OR a.k = 3)", "<filter> AND a.k <> 2",
	},
	"overlap": {
		"a.lo BETWEEN b.lo AND b.hi", "b.lo <less> a.hi AND a.lo <less> b.hi", "b.lo + 1 BETWEEN a.lo AND a.hi",
		"(a.lo = b.id OR upper(a.s) = upper(b.s))", "b.lo + 480 <less> a.lo", "b.hi > a.id AND a.id >= b.lo AND a.k = b.k",
		"(b.lo = a.hi AND b.k = a.k OR b.n > a.n + 90)",
	},
	"equal":   {"a.lo = b.id", "a.s = b.s AND a.k = b.k", "a.lo = b.hi AND a.n < b.n", "a.free = b.n", "a.lo + 1 = b.lo * 2"},
	"indexed": {"b.k = a.k", "b.n = a.n", "b.k = a.lo % 9 AND b.lo > <500>", "b.id = a.hi", "b.n = a.free AND b.k = a.k"},
	"sorted": {
		"k", "s", "n", "free", "day", "md5(s)", "'a long start' || s", "s::char(4)", "lo / 3::float8", "ARRAY[k]",
		"n * 1e15 + k", "free / 7", "k::int8 - 9223372036854775807 - 1",
	},
	"order": {"<sorted>", "<sorted> DESC", "<sorted> NULLS FIRST", "<sorted> DESC NULLS LAST", "<order>, <order>"},
	"byKey": {
		"plain b ON b.id = a.lo", "named b ON b.name = md5(a.lo::text)", "(SELECT * FROM plain WHERE k > <9>) b ON b.id = a.hi",
		"named b ON upper(b.name) = upper(md5(a.hi::text)) AND b.k > <9>",
	},
	"on":   {"<equal>", "<overlap>"},
	"join": {"JOIN <table> b ON <on>", "LEFT JOIN <table> b ON <on>", "FULL JOIN <table> b ON <equal>"},
	"frame": {
		"id ROWS BETWEEN <30> PRECEDING AND CURRENT ROW", "id ROWS BETWEEN <3> FOLLOWING AND UNBOUNDED FOLLOWING",
		"lo RANGE BETWEEN <60> PRECEDING AND <9> FOLLOWING", "k GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING",
		"id ROWS BETWEEN 9 PRECEDING AND 9 FOLLOWING EXCLUDE CURRENT ROW",
	},
	"query": {
		"SELECT <aggregate>, <aggregate> FROM <table> a WHERE <filter>",
		"SELECT min(id), <aggregate>, <total> FROM <table> a WHERE <filter> GROUP BY <key> ORDER BY 1",
		"SELECT k, s, grouping(k, s), <total> FROM <table> a WHERE <filter> GROUP BY ROLLUP (k, s) ORDER BY 1, 2, 3",
		"SELECT b.k, <total>, sum(b.n) FROM <table> a <join> WHERE <filter> GROUP BY 1 ORDER BY 1",
		"SELECT a.id, b.id, a.s, b.free FROM <table> a <join> WHERE <filter> ORDER BY 1, 2",
		"SELECT *, ARRAY[k, lo], k * interval '-1 day', lo / 3::float8 FROM <table> a WHERE <filter> ORDER BY <key>, id",
		"SELECT id, s FROM <table> a WHERE <filter> ORDER BY <key> DESC, id LIMIT <20> OFFSET <3>",
		"SELECT id, s FROM parted a WHERE id BETWEEN <100> AND 1<9>0 AND <filter> ORDER BY id DESC",
		"SELECT id FROM <table> a ORDER BY <order>, <order>, id",
		"SELECT a.id, b.s, b.n FROM <table> a LEFT JOIN <byKey> WHERE <filter> AND a.k <> 4 ORDER BY 1",
		"SELECT b.k, <total> FROM <table> a JOIN <byKey> WHERE a.k <> 4 GROUP BY 1 ORDER BY 1",
		"SELECT DISTINCT lo / <9>1, k FROM <table> a WHERE <filter> ORDER BY 1, 2",
		"SELECT id FROM <table> a WHERE <not> EXISTS (SELECT FROM <table> b WHERE <on>) ORDER BY 1",
		"SELECT id, (SELECT sum(b.n) FROM <table> b WHERE <on>) FROM <table> a WHERE <filter> ORDER BY 1",
		"SELECT id, (SELECT count(*) + <9> + max(b.hi) FROM <table> b WHERE <indexed>) FROM <table> a WHERE <filter> ORDER BY 1",
		"SELECT id, <not> EXISTS (SELECT FROM <table> b WHERE <indexed> AND b.hi < a.hi) FROM <table> a ORDER BY 1",
		"WITH b AS MATERIALIZED (TABLE plain) SELECT id, (SELECT count(*) FROM b WHERE <on>) FROM <table> a ORDER BY 1",
		"SELECT id, <filter> AS holds FROM <table> a ORDER BY 1",
		"SELECT id, <total> OVER w, <total> OVER w FROM <table> a WINDOW w AS (ORDER BY <frame>) ORDER BY 1",
		"SELECT id, <total> OVER (PARTITION BY k % 3 ORDER BY <frame>) FROM <table> a WHERE <filter> ORDER BY 1",
	},
}

var reportSymbol = regexp.MustCompile(`<\w+>`)

func (g *Generator) spell(text string) string {
	return reportSymbol.ReplaceAllStringFunc(text, func(symbol string) string {
		name := strings.Trim(symbol, "<>")
		if limit, err := strconv.Atoi(name); err == nil {
			return strconv.Itoa(g.random.IntN(limit))
		}
		ways := reportGrammar[name]
		// A way that names its own symbol is taken less often, so that the spelling soon ends.
		way := ways[g.random.IntN(len(ways))]
		if strings.Contains(way, symbol) && g.random.IntN(2) == 0 {
			way = ways[0]
		}
		return g.spell(way)
	})
}

func (g *Generator) report() string { return g.spell("<query>") }

// reportSplits give the tables so many ranges that a real cluster sweeps them.
var reportSplits = []string{
	"SELECT regionfast.split_at('plain', k) FROM generate_series(0, 350, 5) k",
	"SELECT regionfast.split_at('part2', k) FROM generate_series(100, 170) k",
	"SELECT regionfast.split_at('named', to_hex(k)) FROM generate_series(16, 255, 3) k",
}

func (g *Generator) reportSetup() []string {
	const columns = "id int, k int, s text, n numeric(9, 2), free numeric, lo int, hi int, day timestamptz, name text"
	setup := []string{
		"SET timezone = 'America/Chicago'", "SET client_min_messages = warning",
		"DROP TABLE IF EXISTS plain, parted, named CASCADE",
		"CREATE TABLE plain (" + columns + ", PRIMARY KEY (id))",
		"CREATE TABLE named (" + columns + ", PRIMARY KEY (name))",
		"CREATE UNIQUE INDEX ON named (upper(name))",
		"CREATE TABLE parted (" + columns + ", PRIMARY KEY (id)) PARTITION BY RANGE (id)",
		"CREATE TABLE part0 PARTITION OF parted DEFAULT",
		"CREATE TABLE part1 PARTITION OF parted FOR VALUES FROM (20) TO (90)",
		"CREATE TABLE part2 PARTITION OF parted FOR VALUES FROM (90) TO (200)",
		"CREATE INDEX ON plain (k, lo)", "CREATE INDEX ON parted (n)",
		"CREATE VIEW joined AS SELECT p.id, p.k, q.s, p.n, q.free, q.lo, q.hi, p.day FROM plain p JOIN named q USING (id)",
	}
	for _, table := range []string{"plain", "parted", "named"} {
		setup = append(setup, g.spell(fmt.Sprintf(`INSERT INTO %s
			SELECT i, nullif(i * <99>1 %% 11, 10), 'x' || nullif(i * <99>3 %% 41, 0), nullif(i * <99>7 %% 103, 9) - 20.25 * (i %% 2),
				round((i * <99>1 %% 67) / 7.0, i %% 3), lo, lo + nullif(i * <9>1 %% 13, 12),
				timestamptz '2026-01-01' + i * interval '25 hours', md5(i::text)
			FROM (SELECT i, nullif(i * <99>9 %% 499, <499>) lo FROM generate_series(1, <400>) i) z`, table)))
	}
	if g.random.IntN(2) == 0 {
		setup = append(setup, "ANALYZE plain, parted, named")
	}
	return setup
}
