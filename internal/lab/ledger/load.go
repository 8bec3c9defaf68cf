package ledger

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/wan"
)

// Progress is told how far a long piece of work has got, by one goroutine at a time. A total of zero
// means that there is nothing to count.
type Progress func(stage string, done, total int64)

const (
	rowsPerCopy         = 100_000
	splitsPerCall       = 500
	memoBytes           = 4000 // in each row of ballast
	narrowRowBytes      = 30   // about what a row of ballast takes on disk if it has no memo
	ballastBytesPerCopy = 4_000_000
	maxBallastPerCopy   = 5000 // rows, so that a node with little memory takes several copies at once
	copiesPerLargeRange = 129  // 507 MiB, and a range splits at 512
	keysTable           = "regionfast.idempotency_keys"
)

// ErrTablesExist means that Create found the ledger's tables already there.
var ErrTablesExist = errors.New("the database already has a table that the ledger needs")

// schema returns the statements that make the tables.
func (b *Bank) schema() []string {
	var schema []string
	switch b.Schema {
	case Standard:
		schema = b.standardTables()
	case Serial:
		schema = slices.Clone(serialTables)
	case Mixed:
		schema = slices.Clone(mixedTables)
	case ORM:
		return b.ormTables()
	}
	if b.System != Regionfast {
		schema = append(schema, `CREATE TABLE idempotency_keys (key text COLLATE "C"
			CONSTRAINT idempotency_key PRIMARY KEY, committed_at timestamptz DEFAULT now())`)
	}
	return schema
}

func (b *Bank) standardTables() []string {
	memo := ""
	if (b.Ballast > 0 || b.LargeRanges > 0) && !b.NarrowBallast {
		memo = "memo text, "
	}
	version := ""
	chain := ""
	if b.Function {
		version = ", version bigint NOT NULL DEFAULT 0"
		chain = "balance bigint NOT NULL, version bigint NOT NULL, "
	}
	schema := []string{
		"CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0)" + version + ")",
		"CREATE TABLE transfers (payer bigint, id uuid, payee bigint NOT NULL, amount bigint NOT NULL CHECK (amount > 0), " + memo + "PRIMARY KEY (payer, id))",
		"CREATE TABLE entries (account bigint REFERENCES accounts, at timestamptz DEFAULT now(), transfer uuid, " +
			"amount bigint NOT NULL, " + chain + "PRIMARY KEY (account, at, transfer))",
	}
	if b.Function {
		schema = append(schema, transferFunction)
	}
	return schema
}

// Drop removes the ledger's tables.
func (b *Bank) Drop(ctx context.Context) error {
	names := []string{"entries", "transfers", "accounts"}
	if b.Schema == ORM {
		names = append(names, "outbox", "fee_schedules")
	} else if b.System != Regionfast {
		names = append(names, "idempotency_keys")
	}
	for _, table := range names {
		if err := b.Clients.Exec(ctx, wan.USCentral, "DROP TABLE IF EXISTS "+table); err != nil {
			return err
		}
	}
	return nil
}

// Create makes the tables, gives them their homes and ranges, and waits until those have settled.
func (b *Bank) Create(ctx context.Context, progress Progress) error {
	progress("creating tables", 0, 0)
	if err := b.AdaptLayout(ctx); err != nil {
		return err
	}
	for _, sql := range append(b.schema(), b.grouping()...) {
		if err := b.Clients.Exec(ctx, wan.USCentral, sql); client.Code(err) == "42P07" {
			return fmt.Errorf("%w: %w", ErrTablesExist, err)
		} else if err != nil {
			return err
		}
	}
	if err := b.grantRights(ctx); err != nil {
		return err
	}
	if b.System != Regionfast || b.unplaced() {
		return nil
	}
	homes, splits := b.placement()
	err := runAll(ctx, progress, "giving each region its accounts", tables, len(homes), func(ctx context.Context, i int) error {
		return b.Clients.Exec(ctx, homes[i].near, homes[i].sql)
	})
	if err != nil {
		return err
	}
	// Leases first go home, so that the many new ranges are born there.
	if err := b.settleTables(ctx, progress); err != nil || len(splits) == 0 {
		return err
	}
	err = runAll(ctx, progress, "splitting ranges", tables*wan.Regions, len(splits), func(ctx context.Context, i int) error {
		return b.Clients.Exec(ctx, splits[i].near, splits[i].sql)
	})
	if err != nil {
		return err
	}
	return b.settleTables(ctx, progress)
}

// ClaimRun fails if a run of this number has begun on this ledger before. It would draw the same transfers under
// the same keys, and the check would blame the database for those that were there already.
func (b *Bank) ClaimRun(ctx context.Context) error {
	err := b.Clients.Exec(ctx, wan.USCentral, "CREATE TABLE IF NOT EXISTS ledger_runs (run text PRIMARY KEY)")
	if err == nil {
		err = b.Clients.Exec(ctx, wan.USCentral, fmt.Sprintf("INSERT INTO ledger_runs VALUES ('%d/%d')", b.Seed, b.Run))
	}
	if client.Code(err) == uniqueViolation {
		return fmt.Errorf("run %d has been begun before; give a higher number", b.Run)
	} else if err != nil {
		return err
	}
	return b.grantRights(ctx) // the earlier runs may have been made as the superuser
}

type command struct {
	near wan.Region
	sql  string
}

// placement returns the statements that lay the tables out. Neighbours in each list touch different ranges.
func (w Workload) placement() (homes, splits []command) {
	byAccount := w.placedTables()
	for _, r := range wan.AllRegions {
		if w.NoHomes {
			break
		}
		for _, table := range byAccount {
			homes = append(homes, command{r, fmt.Sprintf("SELECT regionfast.set_home('%s', %d, %d, '%v')", table, w.firstAccount(r), w.firstAccount(r+1), r)})
		}
		homes = append(homes, command{r, fmt.Sprintf("SELECT regionfast.set_home('%s', '%v/', '%[2]v0', '%[2]v')", keysTable, r)})
	}
	for first := int64(0); w.Ranges > 0 && first < w.slices(); first += splitsPerCall {
		series := func(first, last int64) string {
			return fmt.Sprintf("FROM generate_series(%d::bigint, %d::bigint) AS k", first, last)
		}
		last := min(first+splitsPerCall, w.slices()) - 1
		lastKey := min(last, w.keySlices()-1)
		for _, r := range wan.AllRegions {
			for _, table := range byAccount { // as sliceStart
				splits = append(splits, command{r, fmt.Sprintf("SELECT regionfast.split_at('%s', %d + k * %d / %d) %s",
					table, w.firstAccount(r), w.perRegion(), w.slices(), series(first, last))})
			}
			if first > lastKey {
				continue
			}
			// As keyStart. The first range starts at the bare prefix, as the home does.
			splits = append(splits, command{r, fmt.Sprintf("SELECT regionfast.split_at('%s', CASE WHEN k = 0 THEN '%v/' ELSE '%[2]v/' || lpad(to_hex(k * %d / %d), %d, '0') END) %s",
				keysTable, r, 1<<keyBits, w.keySlices(), keyBits/4, series(first, lastKey))})
		}
	}
	return homes, splits
}

// Load opens this machine's share of the accounts. Part 0 also adds the ballast.
func (b *Bank) Load(ctx context.Context, progress Progress) error {
	var copies []share // neighbours are of different regions
	own := b.ownShare()
	for offset := int64(0); offset < b.perRegion(); offset += rowsPerCopy {
		for _, r := range wan.AllRegions {
			first := b.firstAccount(r) + offset
			if c := (share{max(first, own.first), min(first+rowsPerCopy, b.firstAccount(r+1), own.end)}); c.first < c.end {
				copies = append(copies, c)
			}
		}
	}
	err := runAll(ctx, progress, "loading accounts", b.bulkAtOnce(), len(copies), func(ctx context.Context, i int) error {
		var rows []byte
		for id := copies[i].first; id < copies[i].end; id++ {
			rows = append(b.appendAccount(rows, id), '\t')
			rows = append(b.appendMoney(rows, b.openingOf(id)), '\n')
		}
		return b.copyIn(ctx, b.home(copies[i].first), "accounts (id, balance)", rows)
	})
	if err != nil {
		return err
	}
	if err := b.Team.Meet(ctx); err != nil || b.Team.Part > 0 {
		return err
	}
	if err := b.loadBallast(ctx, progress); err != nil {
		return err
	}
	if b.System != Regionfast {
		return b.Clients.Exec(ctx, wan.USCentral, "VACUUM ANALYZE accounts")
	}
	return b.settleTables(ctx, progress)
}

// ballastRowBytes returns about how large a row of ballast is.
func (w Workload) ballastRowBytes() int64 {
	if w.NarrowBallast {
		return narrowRowBytes
	}
	return memoBytes
}

// loadBallast spreads old transfers evenly over the accounts, and then fills the large ranges.
// They have no entries, and the check passes over them.
func (b *Bank) loadBallast(ctx context.Context, progress Progress) error {
	type batch struct {
		region         wan.Region
		first, end     int64 // the accounts over which all its copies are spread
		number, copies int
	}
	var batches []batch
	perCopy := int(min(ballastBytesPerCopy/b.ballastRowBytes(), maxBallastPerCopy))
	copies := int(b.Ballast/(b.ballastRowBytes()*int64(perCopy))+wan.Regions-1) / wan.Regions
	for i := range copies * wan.Regions {
		r := wan.Region(i % wan.Regions)
		batches = append(batches, batch{r, b.firstAccount(r), b.firstAccount(r + 1), i / wan.Regions, copies})
	}
	for i := range copiesPerLargeRange * b.LargeRanges {
		r, slice := wan.Regions-1-wan.Region(i%b.LargeRanges), b.slices()/3 // inside the region, so that the check reads it from there
		batches = append(batches, batch{r, b.sliceStart(r, slice), b.sliceStart(r, slice+1), i / b.LargeRanges, copiesPerLargeRange})
	}
	return runAll(ctx, progress, "loading ballast", 2*wan.Regions, len(batches), func(ctx context.Context, i int) error {
		c := batches[i]
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], b.Seed+uint64(i))
		random := rand.NewChaCha8(seed)
		memo := make([]byte, memoBytes*3/4)
		var rows []byte
		for j := range perCopy {
			n := int64(c.number*perCopy + j)
			payer := c.first + n*(c.end-c.first)/int64(c.copies*perCopy)
			rows = fmt.Appendf(rows, "%d\t%v\t0\t1", payer, newID(random.Uint64(), 0, ballastPart, uint32(n)))
			if !b.NarrowBallast {
				_, _ = random.Read(memo) // never fails
				rows = base64.StdEncoding.AppendEncode(append(rows, '\t'), memo)
			}
			rows = append(rows, '\n')
		}
		return b.copyIn(ctx, c.region, "transfers", rows)
	})
}

func (b *Bank) copyIn(ctx context.Context, near wan.Region, table string, rows []byte) error {
	var doubt bool
	return b.Clients.Admin(ctx, near, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.PgConn().CopyFrom(ctx, bytes.NewReader(rows), "COPY "+table+" FROM STDIN")
		if doubt && client.Code(err) == uniqueViolation {
			return nil // the attempt in doubt went through
		}
		doubt = doubt || client.Ambiguous(err)
		return err
	})
}

// runAll is client.InParallel with a progress report.
func runAll(ctx context.Context, progress Progress, stage string, atOnce, jobs int, job func(context.Context, int) error) error {
	if jobs == 0 {
		return nil
	}
	var mu sync.Mutex
	var done int64
	progress(stage, 0, int64(jobs))
	return client.InParallel(ctx, atOnce, jobs, func(ctx context.Context, i int) error {
		if err := job(ctx, i); err != nil {
			return fmt.Errorf("%s: %w", stage, err)
		}
		mu.Lock()
		defer mu.Unlock()
		done++
		progress(stage, done, int64(jobs))
		return nil
	})
}
