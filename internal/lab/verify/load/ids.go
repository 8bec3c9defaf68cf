package load

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/verify/record"
)

// This workload keeps two sequences busy: one through all nodes, and one through nearly only the first.

const idsExtra = "ids"

// The first node has the second sequence to itself for longer than it needs to take the right to it. Then others draw
// too, and so recall that right.
const loneFor, sharedFor = 22 * time.Second, 3 * time.Second

var idsSchema = []string{
	"CREATE TABLE IF NOT EXISTS verify_wallets (id bigint PRIMARY KEY, postings bigint NOT NULL)",
	"INSERT INTO verify_wallets SELECT g, 0 FROM generate_series(1, 9) g ON CONFLICT DO NOTHING",
	"CREATE TABLE IF NOT EXISTS verify_postings (wallet bigint, id bigserial, PRIMARY KEY (wallet, id))",
	"CREATE SEQUENCE IF NOT EXISTS verify_lone",
}

// useIDs posts to a wallet, polls one, or only draws. Wallet 1 is hot, and is only added to.
func (l *Load) useIDs(_ context.Context, g *gateway, rng *rand.Rand) {
	const (
		add     = "UPDATE verify_wallets SET postings = postings + 1 WHERE id = $1"
		post    = "INSERT INTO verify_postings VALUES ($1) RETURNING id"
		balance = "SELECT postings FROM verify_wallets WHERE id = $1"
		highest = "SELECT id FROM verify_postings WHERE wallet = $1 ORDER BY id DESC LIMIT 1"
	)
	draw := record.Draw{Sequence: "verify_postings_id_seq", Lock: 2 + rng.Int64N(8)}
	p := somePlan(rng)
	switch kind := rng.IntN(20); {
	case kind < 10:
		if kind < 7 && p.style != steps {
			draw.Lock = 1
		}
		p.writes = true
		p.statements = []statement{sql(add, draw.Lock), into(&draw.Value, sql(post, draw.Lock))}
	case kind < 11: // a running balance
		p.writes = true
		p.statements = []statement{
			sql(add, draw.Lock), into(&draw.Rank, sql(balance, draw.Lock)), into(&draw.Value, sql(post, draw.Lock)),
		}
	case kind < 14:
		draw.Read = true
		draw.Lock = pick(rng, 1, draw.Lock)
		p.statements = []statement{into(&draw.Rank, sql(balance, draw.Lock)), into(&draw.Value, sql(highest, draw.Lock))}
	case kind < 15:
		draw.Read = rng.IntN(2) == 0
		draw.Lock = 0
		text := "SELECT nextval('verify_postings_id_seq')"
		if draw.Read {
			text = "SELECT last_value FROM verify_postings_id_seq WHERE is_called"
		}
		p.statements = []statement{into(&draw.Value, sql(text))}
	default:
		if l.record.Now()%(loneFor+sharedFor) < loneFor || rng.IntN(4) > 0 {
			g = l.gateways[0]
		}
		draw = record.Draw{Sequence: "verify_lone"}
		p.statements = []statement{into(&draw.Value, sql("SELECT nextval('verify_lone')"))}
	}
	draw.Node = g.Name
	draw.Start = l.record.Now()
	if err := l.send(l.newTxn(g), g, p); err == nil && draw.Value != 0 { // an unexpected error is recorded
		draw.At = l.record.Now()
		l.record.Add(record.Event{Draw: &draw})
	}
}

// into has a statement store its one number, if it returns any.
func into(number *int64, s statement) statement {
	s.got = func(r *pgconn.Result) error {
		for _, row := range r.Rows {
			values, err := parseInts(row)
			if err != nil {
				return err
			}
			*number = values[0]
		}
		return nil
	}
	return s
}
