package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"regionfast/internal/lab/histogram"
	"regionfast/internal/lab/localcluster"
)

// FollowOptions describes a run of Follow.
type FollowOptions struct {
	Cluster     localcluster.Config
	PostgresBin string
	Accounts    int64
	Rate        float64
	Duration    time.Duration
}

const (
	followSchema = `
		CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
		CREATE TABLE transfers (id bigserial PRIMARY KEY, payer bigint, payee bigint, amount bigint);
		CREATE TABLE entries (account bigint, transfer bigint, amount bigint, PRIMARY KEY (account, transfer))`
	followTransfer = `
		CREATE PROCEDURE pay(a bigint, b bigint, n bigint) LANGUAGE plpgsql AS $$
		DECLARE t bigint;
		BEGIN
			INSERT INTO transfers (payer, payee, amount) VALUES (a, b, n) RETURNING id INTO t;
			INSERT INTO entries VALUES (a, t, -n), (b, t, n);
			UPDATE accounts SET balance = balance - n WHERE id = a;
			UPDATE accounts SET balance = balance + n WHERE id = b;
		END$$`
	followDigest = `SELECT count(*) || ' ' || sum(('x' || left(md5(r::text), 15))::bit(60)::bigint) FROM %s r`
	// followWriters is enough for 10,000 commits a second that take 3 ms each.
	followWriters = 32
	// followPatience bounds each wait for the subscription.
	followPatience = 30 * time.Minute
)

// following is a ledger in PostgreSQL, and a cluster that subscribes to it.
type following struct {
	FollowOptions
	Observer
	Findings
	sourceDSN string
	from, to  *pgx.Conn
	transfers atomic.Int64
	stopped   time.Time // when the writers did
}

// Follow moves a ledger in from a PostgreSQL that is taking transfers, cuts over, and compares every row.
func Follow(ctx context.Context, o FollowOptions, observer Observer) (*Findings, error) {
	observer.Progress("starting PostgreSQL and the cluster", 0, 0)
	postgres, err := localcluster.StartPublisher(ctx, o.PostgresBin)
	if err != nil {
		return nil, err
	}
	defer postgres.Close()
	f := &following{FollowOptions: o, Observer: observer, sourceDSN: postgres.DSN(localcluster.PostgresPrimary)}
	f.Title = "Following PostgreSQL"
	err = WithCluster(ctx, o.Cluster, func(ctx context.Context, c *localcluster.Cluster) (err error) {
		f.Pinning = c.Pinning()
		if f.from, err = pgx.Connect(ctx, f.sourceDSN); err != nil {
			return err
		}
		defer f.from.Close(ctx)
		if f.to, err = pgx.Connect(ctx, c.In(localcluster.PostgresPrimary)[0].DSN()); err != nil {
			return err
		}
		defer f.to.Close(ctx)
		for _, stage := range []func(context.Context) error{f.copy, f.follow, f.cutOver, f.compare} {
			if err := stage(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return &f.Findings, err
}

func (f *following) await(ctx context.Context, condition string, args ...any) error {
	ctx, cancel := context.WithTimeout(ctx, followPatience)
	defer cancel()
	for {
		var holds *bool
		if err := f.to.QueryRow(ctx, condition, args...).Scan(&holds); err != nil || holds != nil && *holds {
			return err
		} else if err := sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
}

func (f *following) copy(ctx context.Context) error {
	f.Progress("copying", 0, 0)
	_, err := f.from.Exec(ctx, fmt.Sprintf(`%s; %s; CREATE PUBLICATION ledger FOR ALL TABLES;
		INSERT INTO accounts SELECT i - 1, 0 FROM generate_series(1, %d) i`, followSchema, followTransfer, f.Accounts))
	if err != nil {
		return err
	} else if _, err := f.to.Exec(ctx, followSchema); err != nil {
		return err
	}
	began := time.Now()
	if _, err := f.to.Exec(ctx, "CREATE SUBSCRIPTION ledger CONNECTION '"+f.sourceDSN+"' PUBLICATION ledger"); err != nil {
		return err
	}
	err = f.await(ctx, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	f.add(time.Since(began).Seconds(), "s", "The first copy, of %d accounts", f.Accounts)
	return err
}

// catchUp returns once the cluster has all that PostgreSQL had committed when it was called.
func (f *following) catchUp(ctx context.Context) error {
	var end string
	if err := f.from.QueryRow(ctx, "SELECT pg_logical_emit_message(true, 'bench', '')::text").Scan(&end); err != nil {
		return err
	}
	return f.await(ctx, "SELECT latest_end_lsn >= $1::text::pg_lsn FROM pg_stat_subscription", end)
}

func (f *following) follow(ctx context.Context) error {
	f.Progress("following", 0, 0)
	began := time.Now()
	var writers errgroup.Group
	for range followWriters {
		writers.Go(func() error { return f.write(ctx, began) })
	}
	// The last probe ends before the writers do, unless the cluster is far behind.
	var lags histogram.Histogram
	var err error
	for err == nil && time.Since(began) < f.Duration-2*time.Second {
		asked := time.Now()
		err = f.catchUp(ctx)
		lags.Add(time.Since(asked))
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	f.stopped = began.Add(f.Duration)
	f.add(float64(f.transfers.Load())/f.Duration.Seconds(), "/s", "Transfers that PostgreSQL committed")
	f.add(lags.Percentile(50).Seconds(), "s", "The cluster was behind by, at the median")
	f.add(lags.Percentile(100).Seconds(), "s", "The cluster was behind by, at most")
	return err
}

// write sends transfers as they fall due. One account is in a fiftieth of them. The lower of two accounts comes first,
// so that there are no deadlocks.
func (f *following) write(ctx context.Context, began time.Time) error {
	conn, err := pgx.Connect(ctx, f.sourceDSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for time.Since(began) < f.Duration {
		due := began.Add(time.Duration(float64(f.transfers.Add(1)) / f.Rate * float64(time.Second)))
		if err := sleep(ctx, time.Until(due)); err != nil {
			return err
		}
		second := 1 + rand.N(f.Accounts-1)
		first := rand.N(second)
		if rand.N(50) == 0 {
			first = 0
		}
		if _, err := conn.Exec(ctx, "CALL pay($1, $2, $3)", first, second, rand.N(2000)-1000); err != nil {
			return err
		}
	}
	return nil
}

// cutOver takes the steps of docs/migrating.md.
func (f *following) cutOver(ctx context.Context) error {
	var last int64
	if err := f.from.QueryRow(ctx, "SELECT last_value FROM transfers_id_seq").Scan(&last); err != nil {
		return err
	} else if _, err := f.to.Exec(ctx, "SELECT setval('transfers_id_seq', $1)", last); err != nil {
		return err
	} else if err := f.catchUp(ctx); err != nil {
		return err
	}
	_, err := f.to.Exec(ctx, "SELECT lsn FROM pg_create_logical_replication_slot('back', 'pgoutput')")
	f.add(time.Since(f.stopped).Seconds(), "s", "The cut-over stopped writers for")
	return err
}

func (f *following) compare(ctx context.Context) error {
	f.Progress("comparing", 0, 0)
	for _, table := range []string{"accounts", "transfers", "entries"} {
		var theirs, ours string
		if err := f.from.QueryRow(ctx, fmt.Sprintf(followDigest, table)).Scan(&theirs); err != nil {
			return err
		} else if err := f.to.QueryRow(ctx, fmt.Sprintf(followDigest, table)).Scan(&ours); err != nil {
			return err
		} else if ours != theirs {
			return fmt.Errorf("the count and digest of %s are %s, but %s in PostgreSQL", table, ours, theirs)
		}
	}
	f.add(float64(f.transfers.Load()), "", "Transfers checked, with every row equal on both sides")
	return nil
}
