package ledger

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"regionfast/internal/lab/client"
)

// Schema is one of the ways in which teams write a ledger. All keep the same books, so one check serves them all.
type Schema string

// The schemas.
const (
	// Standard has integer keys that begin with the account, and gives each account a home.
	Standard Schema = ""
	// Serial is Standard with bigserial keys on transfers and entries. Indexes by account take the old keys' place.
	Serial Schema = "serial"
	// Mixed has text and uuid keys, numeric amounts, secondary indexes and a jsonb column, and no placement.
	Mixed Schema = "mixed"
	// ORM has bigserial keys, a table of fees and an outbox, and nothing that is special to Regionfast. See attemptORM.
	ORM Schema = "orm"
)

func (w Workload) validateSchema() error {
	switch {
	case w.Schema != Standard && w.Schema != Serial && w.Schema != Mixed && w.Schema != ORM:
		return fmt.Errorf("the schema is serial, mixed or orm, not %q", w.Schema)
	case w.FeeOrder != "" && w.FeeOrder != FeeFirst && w.FeeOrder != FeeLast && w.FeeOrder != FeeLocked:
		return fmt.Errorf("the fee's order is first, last or locked, not %q", w.FeeOrder)
	case w.FeeOrder != "" && (w.Schema != ORM || !w.Fee):
		return errors.New("--fee-order needs --schema orm and --fee")
	case w.Schema != Standard && (w.Function || w.Ballast > 0 || w.LargeRanges > 0):
		return errors.New("--schema goes with neither --function nor --ballast-gb")
	case w.unplaced() && w.Ranges > 0:
		return fmt.Errorf("--schema %s asks for no placement, so leave out --ranges", w.Schema)
	case w.Schema == ORM && (w.Flash || w.NearZero || w.System == PostgresEarlyRelease):
		return errors.New("--schema orm goes with none of --flash, --near-zero and --early-release")
	}
	return nil
}

// unplaced reports whether the database is told nothing about where rows belong.
func (w Workload) unplaced() bool { return w.Schema == Mixed || w.Schema == ORM }

// decimal reports whether amounts are stored as numerics with two places. The ledger counts their hundredths.
func (w Workload) decimal() bool { return w.Schema == Mixed || w.Schema == ORM }

var serialTables = []string{
	"CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))",
	`CREATE TABLE transfers (id bigserial PRIMARY KEY, payer bigint NOT NULL, reference uuid NOT NULL,
		payee bigint NOT NULL, amount bigint NOT NULL CHECK (amount > 0))`,
	"CREATE UNIQUE INDEX transfers_by_payer ON transfers (payer, reference)",
	`CREATE TABLE entries (id bigserial PRIMARY KEY, account bigint NOT NULL REFERENCES accounts,
		at timestamptz NOT NULL DEFAULT now(), transfer uuid NOT NULL, amount bigint NOT NULL)`,
	"CREATE INDEX entries_by_account ON entries (account, at)",
}

// serialByAccount are the table and the indexes of Serial whose keys begin with an account.
var serialByAccount = []string{"accounts", "transfers_by_payer", "entries_by_account"}

var mixedTables = []string{
	"CREATE TABLE accounts (id text PRIMARY KEY, balance numeric(24, 2) NOT NULL CHECK (balance >= 0))",
	`CREATE TABLE transfers (id uuid PRIMARY KEY, payer text NOT NULL, payee text NOT NULL,
		amount numeric(24, 2) NOT NULL CHECK (amount > 0), metadata jsonb NOT NULL,
		at timestamptz NOT NULL DEFAULT now())`,
	"CREATE INDEX transfers_by_payer ON transfers (payer, at)",
	`CREATE TABLE entries (transfer uuid, account text REFERENCES accounts, amount numeric(24, 2) NOT NULL,
		at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (transfer, account))`,
	"CREATE INDEX entries_by_account ON entries (account, at)",
}

// accountType and moneyType return the OIDs of arguments.
func (w Workload) accountType() uint32 {
	if w.Schema == Mixed {
		return pgtype.TextOID
	}
	return pgtype.Int8OID
}

func (w Workload) moneyType() uint32 {
	if w.decimal() {
		return pgtype.NumericOID
	}
	return pgtype.Int8OID
}

// appendAccount appends an account's key as text.
func (w Workload) appendAccount(text []byte, account int64) []byte {
	if w.Schema == Mixed {
		return fmt.Appendf(text, "acct_%010d", account)
	}
	return strconv.AppendInt(text, account, 10)
}

// appendMoney appends an amount, which is not negative, as text.
func (w Workload) appendMoney(text []byte, amount int64) []byte {
	if w.decimal() {
		return fmt.Appendf(text, "%d.%02d", amount/100, amount%100)
	}
	return strconv.AppendInt(text, amount, 10)
}

// accountArg encodes an account as an argument.
func (w Workload) accountArg(c *client.Conn, account int64) []byte {
	if w.Schema == Mixed {
		return w.appendAccount(nil, account)
	}
	return c.Int(account)
}

var (
	numericEncoder = pgtype.NumericCodec{}.PlanEncode(nil, pgtype.NumericOID, pgtype.BinaryFormatCode, pgtype.Numeric{})
	numericScanner = pgtype.NumericCodec{}.PlanScan(nil, pgtype.NumericOID, pgtype.BinaryFormatCode, &pgtype.Numeric{})
)

// moneyArg encodes an amount as an argument.
func (w Workload) moneyArg(c *client.Conn, amount int64) []byte {
	if !w.decimal() {
		return c.Int(amount)
	}
	arg, _ := numericEncoder.Encode(pgtype.Numeric{Int: big.NewInt(amount), Exp: -2, Valid: true}, nil) // never fails
	return arg
}

// hundredths decodes a numeric that the database has returned. Anything but a whole number of them is a fault.
func (b *Bank) hundredths(value []byte) int64 {
	var n pgtype.Numeric
	err := numericScanner.Scan(value, &n)
	if err == nil && n.Int != nil {
		n.Exp += 2
		if whole, err := n.Int64Value(); err == nil {
			return whole.Int64
		}
	}
	b.faults.add("the database returned %x for an amount", value)
	return 0
}

// hasDocuments reports whether each transfer stores a JSON document: as its metadata, or in the outbox.
func (w Workload) hasDocuments() bool { return w.Schema == Mixed || w.Schema == ORM }

// appendDocument appends a transfer's document, in the form in which jsonb is printed.
func (b *Bank) appendDocument(text []byte, t *transfer) []byte {
	return fmt.Appendf(text, `{"tags": ["card", "web"], "order": {"total": %d, "number": %d}, "reference": "%v"}`,
		t.amount, t.serial, b.id(t))
}

// documentArg encodes a transfer's document as an argument.
func (b *Bank) documentArg(t *transfer) []byte {
	const jsonbVersion = 1
	return b.appendDocument(append(make([]byte, 0, 160), jsonbVersion), t)
}
