package subscription_test

import (
	"errors"
	"strings"
	"testing"
)

// violationAfter subscribes, runs a transaction at the source, and waits until a condition holds here. If a given
// constraint stops the subscription instead, it returns that error.
func (p *pair) violationAfter(transaction, applied, constraint string) error {
	p.Helper()
	p.from.must("CREATE PUBLICATION p FOR ALL TABLES")
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error)")
	p.compare()
	p.from.must(transaction)
	p.to.await("SELECT NOT subenabled OR " + applied + " FROM pg_subscription")
	if p.to.must("SELECT subenabled FROM pg_subscription") == "t" {
		return nil
	}
	failure := p.to.must("SELECT last_error FROM regionfast.subscriptions")
	if !strings.Contains(failure, constraint) {
		p.Fatal(failure)
	}
	return errors.New(failure)
}

func TestASubscriptionChecksADeferrableConstraintAfterAllRows(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY, pos int UNIQUE DEFERRABLE, doc text)")
	p.from.must(`INSERT INTO t VALUES (2, 2, 'x'),
		(1, 1, (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) g))`)
	p.check(p.violationAfter("UPDATE t SET pos = 3 - pos", "EXISTS (SELECT FROM t WHERE id <> pos)", "t_pos_key"))
}

func TestASubscriptionKeepsTheOrderThatACheckNeeds(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both(`CREATE TABLE currencies (code text PRIMARY KEY);
		CREATE FUNCTION known(c text) RETURNS bool STABLE LANGUAGE sql
			AS 'SELECT EXISTS (SELECT FROM public.currencies WHERE code = c)';
		CREATE TABLE payments (id int PRIMARY KEY, currency text CHECK (known(currency)))`)
	p.from.must("INSERT INTO currencies VALUES ('USD')")
	const transaction = `INSERT INTO payments VALUES (1, 'USD');
		INSERT INTO currencies VALUES ('EUR'); INSERT INTO payments VALUES (2, 'EUR')`
	p.check(p.violationAfter(transaction, "EXISTS (TABLE payments)", "payments_currency_check"))

	p.both(`ALTER TABLE payments DROP CONSTRAINT payments_currency_check; ALTER FUNCTION known IMMUTABLE;
		ALTER TABLE payments ADD was_known bool GENERATED ALWAYS AS (known(currency)) STORED`)
	p.from.must("INSERT INTO payments VALUES (3, 'CHF'); INSERT INTO currencies VALUES ('CHF'); INSERT INTO payments VALUES (4, 'CHF')")
	p.compare("payments")
}
