package node

import (
	"context"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestTheFeedSaysThatATruncationRestartsIdentity(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES; CREATE PUBLICATION p FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')", "TRUNCATE t RESTART IDENTITY")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	conn, err := pgconn.Connect(ctx, "postgres://admin@"+n.SQL+"/regionfast?replication=database")
	ok(t, err)
	defer conn.Close(ctx)
	ok(t, pglogrepl.StartReplication(ctx, conn, "s", 0, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names 'p'"},
	}))
	for {
		message, err := conn.ReceiveMessage(ctx)
		ok(t, err)
		copied, isData := message.(*pgproto3.CopyData)
		if !isData {
			t.Fatalf("the stream sent %+v", message)
		} else if copied.Data[0] != pglogrepl.XLogDataByteID {
			continue
		}
		record, err := pglogrepl.ParseXLogData(copied.Data[1:])
		ok(t, err)
		change, err := pglogrepl.Parse(record.WALData)
		ok(t, err)
		if truncation, found := change.(*pglogrepl.TruncateMessage); found {
			if truncation.Option != pglogrepl.TruncateOptionRestartIdentity {
				t.Errorf("the truncation has the options %d", truncation.Option)
			}
			return
		}
	}
}

// A subscriber refuses to truncate the parent without the child.
func TestTheFeedTruncatesTablesTogetherIfOnlySomeRestart(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE a (id serial PRIMARY KEY); CREATE TABLE b (a serial REFERENCES a); CREATE PUBLICATION p FOR ALL TABLES")
	expectLines(t, n.feedOf("TRUNCATE b RESTART IDENTITY; TRUNCATE a, b"), "T a[], T b[], T b[]")
}
