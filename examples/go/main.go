// Command go makes one transfer, exactly once. Usage: go run ./examples/go ID PAYER PAYEE AMOUNT
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

type transfer struct {
	id                   string
	payer, payee, amount int64
}

var retryable = []string{"40001", "40P01", "40003", "57P01", "57P03"}

// settle reports whether the transfer was paid. After an error, call it again later with the same id.
func settle(ctx context.Context, db *pgxpool.Pool, t transfer) (paid bool, err error) {
	var declined, settled bool
	for attempt := range 20 {
		if settled {
			err = db.QueryRow(ctx, "SELECT EXISTS (SELECT FROM transfers WHERE payer = $1 AND id = $2)", t.payer, t.id).Scan(&paid)
		} else {
			paid, err = true, send(ctx, db, statements(t, declined))
		}
		var refusal *pgconn.PgError
		switch {
		case err == nil && declined && !settled:
			settled = true
		case err == nil:
			return paid, nil
		case errors.As(err, &refusal) && refusal.Code == "53000": // overloaded; the connection is back in the pool
			pause := min(100*time.Millisecond<<attempt, time.Second)
			time.Sleep(pause + rand.N(pause))
		case !errors.As(err, &refusal) || slices.Contains(retryable, refusal.Code):
			time.Sleep(rand.N(min(10*time.Millisecond<<attempt, time.Second)))
		case refusal.ConstraintName == "idempotency_key":
			settled = true
		case strings.HasPrefix(refusal.Code, "23"): // an overdraft, or no such account
			declined = true
		default:
			return false, err
		}
	}
	return false, err
}

// send runs a batch. It rolls back a failed transaction, as the pool would otherwise close the connection.
func send(ctx context.Context, db *pgxpool.Pool, batch *pgx.Batch) error {
	return db.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		err := conn.SendBatch(ctx, batch).Close()
		if conn.Conn().PgConn().TxStatus() == 'E' {
			_, _ = conn.Exec(ctx, "ROLLBACK") // if that fails too, the pool replaces the connection
		}
		return err
	})
}

// statements returns one attempt.
func statements(t transfer, declined bool) *pgx.Batch {
	b := &pgx.Batch{}
	b.Queue("BEGIN")
	b.Queue("SELECT set_config('regionfast.idempotency_key', $1::uuid::text, true)", t.id)
	if !declined {
		b.Queue("UPDATE accounts SET balance = balance - $1 WHERE id = $2", t.amount, t.payer)
		b.Queue("UPDATE accounts SET balance = balance + $1 WHERE id = $2", t.amount, t.payee)
		b.Queue("INSERT INTO transfers VALUES ($1, $2, $3, $4)", t.payer, t.id, t.payee, t.amount)
		b.Queue("INSERT INTO entries (account, transfer, amount) VALUES ($1, $2, $3), ($4, $2, $5)", t.payer, t.id, -t.amount, t.payee, t.amount)
	}
	b.Queue("COMMIT")
	return b
}

func number(argument string) int64 {
	n, err := strconv.ParseInt(argument, 10, 64)
	if err != nil {
		log.Fatalf("%q is not a whole number", argument)
	}
	return n
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: ID PAYER PAYEE AMOUNT")
	}
	t := transfer{os.Args[1], number(os.Args[2]), number(os.Args[3]), number(os.Args[4])}
	// A pool of a fixed size, opened at the start. The rest is from PGHOST, PGPORT, PGUSER and PGDATABASE.
	db, err := pgxpool.New(context.Background(), "pool_min_conns=4 pool_max_conns=4")
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()
	paid, err := settle(context.Background(), db, t)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(map[bool]string{true: "paid", false: "declined"}[paid])
}
