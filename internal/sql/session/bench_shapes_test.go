package session

import (
	"testing"

	"regionfast/internal/sql/types/decimal"
)

// otherLedgers are the tables and the function of two more ways to write a transfer.
var otherLedgers = []string{
	"CREATE TABLE wallets (id text PRIMARY KEY, balance numeric(24, 2) NOT NULL CHECK (balance >= 0))",
	`CREATE TABLE payments (id uuid PRIMARY KEY, payer text NOT NULL REFERENCES wallets, payee text NOT NULL,
		amount numeric(24, 2) NOT NULL CHECK (amount > 0), metadata jsonb NOT NULL, at timestamptz DEFAULT now())`,
	"CREATE INDEX ON payments (payer, at)",
	`CREATE FUNCTION pay(payer_id bigint, transfer_id uuid, payee_id bigint, moved bigint) RETURNS void
	LANGUAGE plpgsql AS $$
	DECLARE
		debited accounts%ROWTYPE;
		credited accounts%ROWTYPE;
	BEGIN
		SELECT * INTO STRICT debited FROM accounts WHERE id = payer_id FOR UPDATE;
		SELECT * INTO STRICT credited FROM accounts WHERE id = payee_id FOR UPDATE;
		IF debited.balance < moved THEN
			RAISE EXCEPTION 'account % cannot pay %', payer_id, moved;
		END IF;
		UPDATE accounts SET balance = debited.balance - moved WHERE id = payer_id;
		UPDATE accounts SET balance = credited.balance + moved WHERE id = payee_id;
		INSERT INTO transfers VALUES (payer_id, transfer_id, payee_id, moved);
		INSERT INTO entries (account, transfer, amount)
			VALUES (payer_id, transfer_id, -moved), (payee_id, transfer_id, moved);
	END $$`,
}

var (
	price    = decimal.AppendBinary(nil, decimal.Scaled(1250, 2))
	document = []byte("\x01" + `{"tags":["card","web"],"order":{"total":1250,"number":48151},"reference":"4f1c2a9e"}`)

	mixedCalls = []call{
		transferCalls[0], transferCalls[1],
		{"UPDATE wallets SET balance = balance - $1 WHERE id = $2", [][]byte{price, []byte("acct_0001234567")}},
		{"UPDATE wallets SET balance = balance + $1 WHERE id = $2", [][]byte{price, []byte("acct_0007654321")}},
		{"INSERT INTO payments VALUES ($1, $2, $3, $4, $5)",
			[][]byte{transferID, []byte("acct_0001234567"), []byte("acct_0007654321"), price, document}},
		{"COMMIT", nil},
	}
	functionCalls = []call{
		transferCalls[0], transferCalls[1],
		{"SELECT pay($1, $2, $3, $4)", [][]byte{payer, transferID, payee, amount}},
		{"COMMIT", nil},
	}
)

func BenchmarkMixed(b *testing.B)        { benchmark(b, mixedCalls, true) }
func BenchmarkFunction(b *testing.B)     { benchmark(b, functionCalls, true) }
func BenchmarkColdMixed(b *testing.B)    { benchmarkCold(b, mixedCalls) }
func BenchmarkColdFunction(b *testing.B) { benchmarkCold(b, functionCalls) }
