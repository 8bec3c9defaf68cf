package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/wan"
)

// The tables of the schemas other than Standard are not in order of account, so the check reads them whole. This file
// reads them, and checks what only they have: documents, serial ids and secondary indexes.

// extras is what the check needs of those schemas, beside the rows that every schema has.
type extras struct {
	documents []document
	serials   map[string][]serialID // by table

	sample                           []int64 // accounts, which were looked up in the secondary indexes
	indexedTransfers, indexedEntries int64   // how many rows those gave
}

type document struct {
	transfer id
	text     string
}

// serialID is the id of a row that a transfer inserted.
type serialID struct {
	value    int64
	transfer id
}

// wholeQueries reads a schema's tables in one form. A zero or noUUID stands for what a schema does not have.
type wholeQueries struct {
	accounts  string // id, balance
	transfers string // serial id, uuid, payer, payee, amount
	entries   string // serial id, the transfer's serial id, its uuid, account, amount
	documents string // serial id, the transfer's uuid, text
}

const noUUID = "'00000000-0000-0000-0000-000000000000'::uuid"

var wholeQueriesOf = map[Schema]wholeQueries{
	Serial: {
		accounts:  "SELECT id, balance FROM accounts",
		transfers: "SELECT id, reference, payer, payee, amount FROM transfers",
		entries:   "SELECT id, 0, transfer, account, amount FROM entries",
	},
	Mixed: {
		accounts: "SELECT substr(id, 6)::bigint, (100 * balance)::bigint FROM accounts",
		transfers: `SELECT 0, id, substr(payer, 6)::bigint, substr(payee, 6)::bigint, (100 * amount)::bigint
			FROM transfers`,
		entries:   "SELECT 0, 0, transfer, substr(account, 6)::bigint, (100 * amount)::bigint FROM entries",
		documents: "SELECT 0, id, metadata::text FROM transfers",
	},
	ORM: {
		accounts:  "SELECT id, (100 * balance)::bigint FROM accounts",
		transfers: "SELECT id, reference, payer, payee, (100 * amount)::bigint FROM transfers WHERE status <> 'void'",
		entries:   "SELECT id, transfer, " + noUUID + ", account, (100 * amount)::bigint FROM entries",
		documents: "SELECT id, (payload->>'reference')::uuid, payload::text FROM outbox",
	},
}

// fetchWhole reads every row. Nothing is being written, so it needs no transaction.
func (b *Bank) fetchWhole(ctx context.Context) (r rows, err error) {
	queries := wholeQueriesOf[b.Schema]
	err = b.Clients.Admin(ctx, wan.USCentral, func(ctx context.Context, conn *pgx.Conn) (err error) {
		r = rows{extras: extras{serials: map[string][]serialID{}, sample: b.sampleAccounts()}}
		scan := func(sql string, into []any, take func()) {
			if err == nil && sql != "" {
				result, _ := conn.Query(ctx, sql) // ForEachRow returns the error
				_, err = pgx.ForEachRow(result, into, func() error { take(); return nil })
			}
		}
		var serial, parent int64
		var uuid [16]byte
		var l leg
		var payee int64
		var text string
		takeSerial := func(table string) {
			if serial != 0 {
				r.serials[table] = append(r.serials[table], serialID{serial, uuid})
			}
		}
		bySerial := map[int64]id{}
		scan(queries.accounts, []any{&l.account, &l.amount}, func() { r.accounts = append(r.accounts, l) })
		scan(queries.transfers, []any{&serial, &uuid, &l.account, &payee, &l.amount}, func() {
			r.transfers = append(r.transfers, transferRow{uuid, l.account, payee, l.amount})
			takeSerial("transfers")
			if b.Schema == ORM {
				bySerial[serial] = uuid
			}
		})
		scan(queries.entries, []any{&serial, &parent, &uuid, &l.account, &l.amount}, func() {
			if b.Schema == ORM {
				uuid = bySerial[parent]
			}
			r.entries = append(r.entries, entryRow{transfer: uuid, leg: l})
			takeSerial("entries")
		})
		scan(queries.documents, []any{&serial, &uuid, &text}, func() {
			r.documents = append(r.documents, document{uuid, text})
			takeSerial("outbox")
		})
		sample := b.accountList(r.sample)
		scan("SELECT count(*) FROM transfers WHERE payer IN "+sample, []any{&r.indexedTransfers}, func() {})
		scan("SELECT count(*) FROM entries WHERE account IN "+sample, []any{&r.indexedEntries}, func() {})
		return err
	})
	return r, err
}

// sampleAccounts returns the merchant and the first payers, among whom the busy ones are likely to be. Account 0 is
// left out, since ORM's void transfers name it.
func (b *Bank) sampleAccounts() []int64 {
	const most = 100
	sample := map[int64]bool{b.Merchant(): true}
	for t := range b.log.all() {
		if len(sample) == most {
			break
		}
		if t.payer != 0 {
			sample[t.payer] = true
		}
	}
	return slices.Sorted(maps.Keys(sample))
}

func (w Workload) accountList(accounts []int64) string {
	var literals []string
	for _, account := range accounts {
		literals = append(literals, fmt.Sprintf("'%s'", w.appendAccount(nil, account)))
	}
	return "(" + strings.Join(literals, ", ") + ")"
}

func (a *audit) checkExtras(r rows) {
	for _, d := range r.documents {
		if t := a.lookUp(d.transfer); t != nil {
			if d.text != string(a.appendDocument(nil, t)) {
				a.faults.add("%v has the document %s", t, d.text)
			}
			a.mark(t, documentBit)
		}
	}
	for _, table := range slices.Sorted(maps.Keys(r.serials)) {
		a.checkSerials(table, r.serials[table])
	}
	a.checkIndexes(r)
}

// checkSerials checks that a table's ids are unique, and that each is above those of every transfer that had been
// acknowledged before its own was due.
func (a *audit) checkSerials(table string, ids []serialID) {
	slices.SortFunc(ids, func(x, y serialID) int { return cmp.Compare(x.value, y.value) })
	var youngest *transfer // of those so far, the one that fell due last
	for i, s := range ids {
		if i > 0 && s.value == ids[i-1].value {
			a.faults.add("two rows of %s have the id %d", table, s.value)
		}
		t := a.find(s.transfer)
		if t == nil { // reported already
			continue
		}
		if youngest != nil && t.acknowledgedAt() < youngest.due {
			a.faults.add("in %s, %v has a higher id than %v, which fell due after it was acknowledged",
				table, t, youngest)
		}
		if youngest == nil || t.due > youngest.due {
			youngest = t
		}
	}
}

// checkIndexes compares what the secondary indexes gave for the sample with what the tables hold.
func (a *audit) checkIndexes(r rows) {
	sampled := func(account int64) int64 {
		_, found := slices.BinarySearch(r.sample, account)
		return one(found)
	}
	var transfers, entries int64
	for _, t := range r.transfers {
		transfers += sampled(t.payer)
	}
	for _, e := range r.entries {
		entries += sampled(e.account)
	}
	if transfers != r.indexedTransfers || entries != r.indexedEntries {
		a.faults.add("%d accounts have %d transfers and %d entries, but the indexes give %d and %d",
			len(r.sample), transfers, entries, r.indexedTransfers, r.indexedEntries)
	}
}
