package node

import (
	"fmt"
	"io"
	"testing"

	"regionfast/internal/lab/client"
)

func TestTheFeedIsInItsConsumersEncoding(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE städte (name text, also text[]); CREATE PUBLICATION p FOR ALL TABLES",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')",
		"INSERT INTO städte VALUES ('Köln', '{Kölle}')", "INSERT INTO städte VALUES ('Łódź')")
	feed := client.Feed{DSN: "postgres://admin@" + n.SQL + "/regionfast?client_encoding=LATIN1", Slot: "s",
		Publication: "p", Patience: patience}
	var got []string
	err := feed.Follow(t.Context(), func(t client.FeedTxn) error {
		for _, c := range t.Changes {
			got = append(got, fmt.Sprint(c.Table, c.Values))
		}
		if len(got) > 1 {
			return io.EOF
		}
		return nil
	})
	if len(got) != 1 || got[0] != "st\xe4dte[K\xf6ln {K\xf6lle}]" {
		t.Errorf("the feed is %q", got)
	}
	fails(t, err, "22P05")
}
