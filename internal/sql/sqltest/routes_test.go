package sqltest

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/placing"
)

// serveAtLeastThresholds returns a server on which a few rows make blocks, loads, sweeps and spills.
func serveAtLeastThresholds(t *testing.T) (*Server, *memkv.DB) {
	store := memkv.New()
	store.DivideEvery(2)
	server, err := startServer(store, 200, true)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Stop)
	return server, store
}

// A way plays a statement that returns no rows, and gives its one line of outcome.
type way func(c *Client, statement string) ([]string, error)

// otherWays are those in which a statement can seem to be all of its transaction, and not be.
var otherWays = []struct {
	name string
	play way
}{
	{"in a pipeline", func(c *Client, statement string) ([]string, error) {
		const run = `Parse "" %q | Bind "" "" | Execute "" 0`
		lines, err := c.Play(fmt.Sprintf("wire: "+run+" | Flush | "+run+" | Sync", "SET LOCAL work_mem = 64", statement))
		return slices.DeleteFunc(lines, func(line string) bool { return !outcomeOfInsert.MatchString(line) }), err
	}},
	{"by EXECUTE", func(c *Client, statement string) ([]string, error) {
		name := "way_" + rand.Text()
		lines, err := c.Play("PREPARE " + name + " AS " + statement)
		if err != nil || c.Message != "" {
			return lines, err
		}
		return c.Play("EXECUTE " + name)
	}},
	{"in a procedure", func(c *Client, statement string) ([]string, error) {
		return c.Play("DO $way$ BEGIN " + statement + "; END $way$")
	}},
}

var (
	outcomeOfInsert = regexp.MustCompile(`^(INSERT|ERROR) `)
	plainInsert     = regexp.MustCompile(`^INSERT [^;$\n]*$`)
	// The last digits of a sum of floats depend on the order of the rows.
	lastDigits = regexp.MustCompile(`(\.\d{11})\d{3,6}\b`)
)

// Each script is played as it is. It is then played with its INSERTs sent in one of the other ways.
func TestScriptsAtTheLeastThresholds(t *testing.T) {
	slowtest.Skip(t)
	var blocks, played atomic.Int64
	t.Cleanup(func() {
		if played.Load() > 100 && blocks.Load() < played.Load() {
			t.Errorf("%d scripts wrote only %d blocks", played.Load(), blocks.Load())
		}
	})
	for path, steps := range scripts(t) {
		other := otherWays[int(crc32.ChecksumIEEE([]byte(path)))%len(otherWays)]
		for name, play := range map[string]way{"as it is": (*Client).Play, other.name: other.play} {
			t.Run(filepath.Base(path)+" "+name, func(t *testing.T) {
				t.Parallel()
				server, store := serveAtLeastThresholds(t)
				client := connect(t, server, "admin")
				replayInserts(t, client, path, steps, play)
				client.Close()
				checkEveryKeyHasAnOwner(t, store)
				blocks.Add(int64(store.Stats().Blocks))
				played.Add(1)
			})
		}
	}
}

// replayInserts is replay with a way for the plain INSERTs.
func replayInserts(t *testing.T, client *Client, path string, steps []Step, insert way) {
	rounded := func(lines []string) string { return lastDigits.ReplaceAllString(strings.Join(lines, " ¶ "), "$1") }
	for _, step := range steps {
		play := (*Client).Play
		if plainInsert.MatchString(step.Input) && !strings.Contains(step.Input, "RETURNING") {
			play = insert
		}
		got, err := play(client, step.Input)
		if err != nil {
			t.Fatalf("%s:%d: %s\n%v", path, step.Line, step.Input, err)
		}
		lacksCount := slices.Equal(got, []string{"DO"}) && strings.HasPrefix(step.Output[0], "INSERT")
		if !lacksCount && !slices.Equal(got, step.Output) && rounded(got) != rounded(step.Output) {
			t.Errorf("%s:%d: %s\n got: %s %s\nwant: %s", path, step.Line, step.Input, rounded(got), client.Message,
				rounded(step.Output))
		}
	}
}

// checkEveryKeyHasAnOwner waits for the work in the background to leave no key that is of no table or index.
func checkEveryKeyHasAnOwner(t *testing.T, store *memkv.DB) {
	for end := time.Now().Add(stepTimeout); ; time.Sleep(20 * time.Millisecond) {
		key, err := keyWithNoOwner(t.Context(), store)
		if err == nil && key == "" {
			return
		} else if time.Now().After(end) {
			t.Fatalf("the key %q is left behind: %v", key, err)
		}
	}
}

func keyWithNoOwner(ctx context.Context, store *memkv.DB) (base.Key, error) {
	if err := retention.DiscardDue(ctx, store, store); err != nil {
		return "", err
	}
	return kv.View(store, func(txn kv.Txn) (base.Key, error) {
		current, err := catalog.ReadForReplay(ctx, txn)
		if err != nil {
			return "", err
		}
		for _, span := range []base.Span{catalog.Loads, {Start: kv.FirstTableKey, End: kv.FirstTransientKey}} {
			pairs, err := kv.ScanAll(ctx, txn, span)
			if err != nil {
				return "", err
			}
			for _, pair := range pairs {
				if placing.TableOfKey(current.Snapshot, pair.Key) == nil {
					return pair.Key, nil
				}
			}
		}
		return "", nil
	})
}
