package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"regionfast/internal/lab/verify/record"
)

// This workload has a table that is seldom written, and that every node reads in transactions which write. So the nodes
// read it from their own regions' replicas. The table is a counter, and each reader stores a quote with its value.

const (
	ratesExtra = "rates"
	rates      = "verify_rates"
	rateRows   = 2
)

var ratesSchema = []string{
	"CREATE TABLE IF NOT EXISTS verify_rates (id int PRIMARY KEY, n bigint)",
	"INSERT INTO verify_rates VALUES (0, 0), (1, 0) ON CONFLICT DO NOTHING",
	"CREATE TABLE IF NOT EXISTS verify_quotes (rate bigint, id bigint, PRIMARY KEY (rate, id))",
}

func (l *Load) useRates(ctx context.Context, g *gateway, rng *rand.Rand) {
	const quotesPerChange = 150 // which take about ten seconds
	if rng.IntN(quotesPerChange) == 0 {
		l.changeRates(ctx, g, rng)
		return
	}
	quote := sql("INSERT INTO verify_quotes SELECT n, $1 FROM verify_rates WHERE id = 0", rng.Int64())
	p := plan{style: pick(rng, steps, pipelined, script), writes: true, statements: []statement{quote}}
	_ = l.count(g, record.Count{Counter: rates}, p) // recorded
}

// changeRates demands that every node shows the new rate at once, and that no quote at an older one commits afterwards.
func (l *Load) changeRates(ctx context.Context, g *gateway, rng *rand.Rand) {
	var rate, first, second int64
	change := into(&rate, sql("UPDATE verify_rates SET n = n + 1 RETURNING n"))
	p := plan{style: pick(rng, steps, pipelined), writes: true, statements: []statement{change}}
	if l.count(g, record.Count{Counter: rates, Adds: true}, p) != nil {
		return
	}
	countOlder := func(quotes *int64) error {
		read := into(quotes, sql("SELECT count(*) FROM verify_quotes WHERE rate < $1", rate))
		return l.send(l.newTxn(g), g, plan{style: script, patience: patience, statements: []statement{read}})
	}
	_ = l.count(pick(rng, l.gateways...), record.Count{Counter: rates}, plan{style: script}) // recorded
	if countOlder(&first) != nil || !sleep(ctx, 2*time.Second) || countOlder(&second) != nil || first == second {
		return
	}
	late := fmt.Errorf("%w: %d quotes were older than the rate %d, and later %d", errNonsense, first, rate, second)
	l.record.Trouble("unexpected error", late)
}
