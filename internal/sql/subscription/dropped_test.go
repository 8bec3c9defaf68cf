package subscription_test

import (
	"errors"
	"io"
	"testing"

	"regionfast/internal/lab/client"
)

const subscriptionHolds = "SELECT count(*) FROM regionfast.history_holds WHERE name LIKE 'subscription/%'"

// stopAmidParts has the source begin a transaction with some statements, and returns while its last part waits.
func (p *pair) stopAmidParts(first string) {
	p.to.must("INSERT INTO held DEFAULT VALUES")
	p.from.must(first + inParts)
	p.to.await("SELECT is_called FROM waits")
}

func TestATableThatIsDroppedAmidPartsLeavesNoneInAFeedAndNoHold(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE entries (id int PRIMARY KEY)")
	p.limitCommits()
	p.subscribe()
	p.to.must("CREATE TABLE mark (id int); CREATE PUBLICATION onward FOR TABLE entries, mark")
	p.to.must("SELECT pg_create_logical_replication_slot('onward', 'pgoutput')")
	p.stopAmidParts("INSERT INTO entries VALUES (1)")
	p.to.expect(subscriptionHolds, "1")
	p.to.must("DROP TABLE entries, padded, last; ALTER SUBSCRIPTION s DISABLE")
	p.to.expect(subscriptionHolds, "0")
	p.to.must("INSERT INTO mark VALUES (1)")

	feed := client.Feed{DSN: p.to.dsn, Slot: "onward", Publication: "onward", Patience: awaitFor}
	err := feed.Follow(t.Context(), func(txn client.FeedTxn) (end error) {
		for _, c := range txn.Changes {
			if c.Table != "mark" {
				return errors.New("the feed has a part that never committed")
			}
			end = io.EOF
		}
		return end
	})
	if !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}

func TestARestartOfASequenceOutlastsTheUndoingOfParts(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE jobs (id bigserial PRIMARY KEY)")
	p.limitCommits()
	p.subscribe()
	p.stopAmidParts("TRUNCATE jobs RESTART IDENTITY")
	const restart = "ALTER SEQUENCE jobs_id_seq RESTART WITH 900"
	p.to.refuses("SET lock_timeout = '100ms'; "+restart, "55P03")
	ended := make(chan error, 1)
	go func() {
		_, err := p.to.try(restart)
		ended <- err
	}()
	p.to.await("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query = '" + restart + "')")
	p.to.must("ALTER SUBSCRIPTION s DISABLE")
	p.check(<-ended)
	p.to.await("SELECT (" + subscriptionHolds + ") = 0")
	p.to.expect("SELECT nextval('jobs_id_seq')", "900")
}
