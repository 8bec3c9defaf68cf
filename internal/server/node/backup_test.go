package node

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"regionfast/internal/network/transport"
	"regionfast/internal/server/backup"
)

func (n *testNode) run(statements ...string) {
	n.t.Helper()
	for _, statement := range statements {
		_, err := n.query(statement)
		ok(n.t, err)
	}
}

func (n *testNode) backups() *backup.Client {
	client, err := backup.Dial(n.t.Context(), transport.Dialer{}, n.Listen)
	ok(n.t, err)
	n.t.Cleanup(client.Close)
	return client
}

func openArchive(t *testing.T, place string) *backup.Archive {
	a, err := backup.Open(t.Context(), place, true)
	ok(t, err)
	t.Cleanup(a.Close)
	return a
}

func chainOf(t *testing.T, a *backup.Archive, number int) *backup.Chain {
	t.Helper()
	chain, err := a.Chain(t.Context(), number)
	ok(t, err)
	return chain
}

func ledgerNode(t *testing.T) *testNode {
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, name text UNIQUE); CREATE TABLE bare (id serial PRIMARY KEY)",
		"INSERT INTO accounts SELECT i, 100, 'n' || i FROM generate_series(1, 3000) i; INSERT INTO bare SELECT FROM generate_series(1, 5)",
		"SELECT regionfast.split_at('accounts', k) FROM generate_series(500, 2500, 500) k",
		"SELECT regionfast.set_home('accounts', 1000, 2000, 'east')")
	return n
}

// meanwhile returns options under which a stage waits for work, after its snapshot is taken and before its first task.
func meanwhile(stage string, work func()) backup.Options {
	return backup.Options{Workers: 3, Progress: func(at string, done, _ int64) {
		if at == stage && done == 0 {
			work()
		}
	}}
}

const digest = `SELECT md5((SELECT string_agg(concat_ws(' ', id, balance, name), ',' ORDER BY id) FROM accounts) || (SELECT sum(id) FROM bare)
	|| (SELECT count(*) FROM regionfast.idempotency_keys) || (SELECT count(*) FROM accounts WHERE name = 'n7'))`

func TestEachBackupOfAChainInS3RestoresItsOwnMoment(t *testing.T) {
	store := s3mem.New()
	ok(t, store.CreateBucket("backups"))
	server := httptest.NewServer(gofakes3.New(store).Server())
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	a := openArchive(t, "s3://backups?prefix=ledger/&region=us-east-1&use_path_style=true&endpoint="+server.URL)

	source := ledgerNode(t)
	source.run("CREATE USER teller; GRANT INSERT ON bare TO teller", "ALTER SYSTEM SET regionfast.key_retention = '30d'",
		"BEGIN; SET LOCAL regionfast.idempotency_key = 'paid'; COMMIT")
	var digests []string
	var parent *backup.Chain
	for i, change := range []string{
		"DELETE FROM accounts WHERE id % 7 = 0; DELETE FROM bare WHERE id = 2; UPDATE accounts SET balance = 5 WHERE id = 1",
		"INSERT INTO accounts VALUES (7, 1, 'n7'), (9000, 2, 'new'); INSERT INTO bare VALUES (2)",
		"DELETE FROM accounts",
	} {
		sum, err := source.query(digest)
		ok(t, err)
		o := meanwhile("backing up", func() { source.run(change) })
		o.Direct = i == 1
		m, err := backup.Take(t.Context(), source.backups(), a, parent, o)
		ok(t, err)
		if rows, _ := m.Size(); i == 2 && rows != 5 {
			t.Errorf("three rows and two entries of an index were added, and the backup has %d", rows)
		}
		digests, parent = append(digests, sum), chainOf(t, a, 0)
	}

	for i, want := range digests {
		region := []string{"east", "west", "east"}[i]
		target := newTestNode(t, region).start().awaitReady()
		homeless, err := chainOf(t, a, i+1).Restore(t.Context(), target.backups(), backup.Options{Workers: 2, Direct: i == 2})
		ok(t, err)
		target.expect(digest, want)
		target.expect("SELECT has_table_privilege('teller', 'bare', 'INSERT')", "t")
		target.expect("SELECT setting FROM regionfast.settings WHERE name LIKE '%key_retention'", "30d")
		target.expect("INSERT INTO bare DEFAULT VALUES RETURNING id > 5", "t")
		target.run("CREATE TABLE later (id int PRIMARY KEY)")
		target.expect("SELECT count(*) FROM later", "0")
		_, err = target.query("BEGIN; SET LOCAL regionfast.idempotency_key = 'paid'; COMMIT")
		fails(t, err, "23505")
		placement := map[string]string{"east": "6 2", "west": "6 0"}[region]
		eventually(t, func() error {
			got, err := target.query("SELECT count(*) || ' ' || count(home_region) FROM regionfast.ranges WHERE table_name = 'accounts'")
			if got != placement || slices.Contains(homeless, "east") != (region == "west") {
				return fmt.Errorf("ranges and homes: %s, %v; left out: %v", got, err, homeless)
			}
			return nil
		})
		_, err = chainOf(t, a, 1).Restore(t.Context(), target.backups(), backup.Options{})
		fails(t, err, "not new")
	}
}

func TestBackupsAmidTransfersKeepTheTotal(t *testing.T) {
	t.Parallel()
	source, a := ledgerNode(t), openArchive(t, t.TempDir())
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for c := range 4 {
		clients.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				source.query(fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE id = %d; UPDATE accounts SET balance = balance + 1 WHERE id = %d", 1+c, 3000-i%2000))
			}
		})
	}
	var parent *backup.Chain
	for range 3 {
		_, err := backup.Take(t.Context(), source.backups(), a, parent, backup.Options{Workers: 2, Rate: 500_000})
		ok(t, err)
		parent = chainOf(t, a, 0)
	}
	stop()
	clients.Wait()

	nodes := threeRegions(t)
	_, err := parent.Restore(t.Context(), nodes[1].backups(), backup.Options{Workers: 4, Direct: true})
	ok(t, err)
	if strings.Contains(nodes[1].logged.text(), "stands in") {
		t.Error("the other nodes did not do their part")
	}
	const total = "SELECT sum(balance) || ' ' || (min(balance) < 100) FROM accounts"
	nodes[2].expect(total, "300000 true")

	// And back into one node, although the node that was to write the backup goes away.
	nodes[0].awaitSettled(3)
	nodes[0].run("SELECT regionfast.set_home('accounts', 0, 5000, 'c')")
	eventually(t, func() error {
		if got, err := nodes[0].query("SELECT leaseholder_region FROM regionfast.ranges ORDER BY size_bytes DESC LIMIT 1"); got != "c" {
			return fmt.Errorf("the largest range is led from %q, %v", got, err)
		}
		return nil
	})
	o := meanwhile("backing up", nodes[2].stop)
	o.Direct = true
	a = openArchive(t, t.TempDir()) // the first place belongs to the first cluster
	_, err = backup.Take(t.Context(), nodes[0].backups(), a, nil, o)
	ok(t, err)
	nodes[0].awaitLog("stands in")
	small := newTestNode(t, "a").start().awaitReady()
	_, err = chainOf(t, a, 0).Restore(t.Context(), small.backups(), backup.Options{})
	ok(t, err)
	small.expect(total, "300000 true")
}

func TestWhatWentWrongNeverLooksRight(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	source, target, a := ledgerNode(t), newTestNode(t, "east").start().awaitReady(), openArchive(t, folder)
	take := func(ctx context.Context, parent *backup.Chain, o backup.Options) error {
		_, err := backup.Take(ctx, source.backups(), a, parent, o)
		return err
	}
	restore := func(ctx context.Context, number int, o backup.Options) error {
		chain, err := a.Chain(ctx, number)
		if err == nil {
			_, err = chain.Restore(ctx, target.backups(), o)
		}
		return err
	}
	fails(t, restore(t.Context(), 0, backup.Options{}), "no finished backup")
	fails(t, take(t.Context(), nil, meanwhile("backing up", func() { source.run("DROP TABLE bare; CREATE TABLE bare (id serial PRIMARY KEY)") })), `"bare", or an index of it, was dropped`)
	source.run("INSERT INTO bare VALUES (3)")
	ok(t, take(t.Context(), nil, backup.Options{}))
	source.run("UPDATE accounts SET balance = 0 WHERE id = 5")
	ok(t, take(t.Context(), chainOf(t, a, 0), backup.Options{}))
	want, _ := source.query(digest)
	fails(t, take(t.Context(), nil, meanwhile("backing up", func() { source.run("ALTER TABLE accounts DROP name") })), "backup 4 did not finish")
	fails(t, restore(t.Context(), 4, backup.Options{}), "did not finish")
	if chain := chainOf(t, a, 0); chain.Manifests[0].Number != 3 || !slices.Equal(chain.Skipped, []int{4}) {
		t.Fatalf("the last backup is %d, after passing over %v", chain.Manifests[0].Number, chain.Skipped)
	}

	for _, number := range []string{"000002", "000003"} { // the last restore below must be whole without these claims
		ok(t, os.Remove(filepath.Join(folder, number, "begun")))
	}
	files, _ := filepath.Glob(filepath.Join(folder, "00000[23]", "*"))
	if len(files) < 4 {
		t.Fatalf("the files are %v", files)
	}
	for _, file := range files {
		whole, err := os.ReadFile(file)
		ok(t, err)
		flipped := slices.Clone(whole)
		flipped[len(flipped)*2/3] ^= 1
		for _, damaged := range [][]byte{nil, whole[:len(whole)-1], flipped} {
			if ok(t, os.RemoveAll(file)); damaged != nil {
				ok(t, os.WriteFile(file, damaged, 0o600))
			}
			fails(t, restore(t.Context(), 3, backup.Options{}), strings.TrimPrefix(file, folder+"/"))
		}
		ok(t, os.WriteFile(file, whole, 0o600))
	}
	target.expect("SELECT count(*) FROM regionfast.ranges", "3")

	ctx, interrupt := context.WithCancel(t.Context())
	fails(t, restore(ctx, 3, backup.Options{Progress: func(stage string, done, _ int64) {
		if stage == "restoring" && done > 0 {
			interrupt()
		}
	}}), "can be run again")
	_, err := target.query("TABLE accounts")
	fails(t, err, "does not exist")
	_, err = target.query("CREATE TABLE squatter ()")
	fails(t, err, "restore into this cluster has not finished")
	fails(t, restore(t.Context(), 2, backup.Options{}), "another backup")
	ok(t, restore(t.Context(), 3, backup.Options{}))
	target.expect(digest, want)
}

func TestBackupRefusesAnotherClustersPlace(t *testing.T) {
	production, staging := newTestNode(t, "east").start(), newTestNode(t, "east").start()
	a := openArchive(t, t.TempDir())
	_, err := backup.Take(t.Context(), production.awaitReady().backups(), a, nil, backup.Options{})
	ok(t, err)
	_, err = backup.Take(t.Context(), staging.awaitReady().backups(), a, nil, backup.Options{})
	fails(t, err, "holds backups of cluster")
	_, err = backup.Take(t.Context(), staging.backups(), a, chainOf(t, a, 0), backup.Options{})
	fails(t, err, "holds backups of cluster")
}
