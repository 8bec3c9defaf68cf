package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/wan"
)

// Given is the servers at some addresses, each REGION=HOST:PORT or REGION=CONNECTION-STRING. With an
// httpPort, their /metrics there say what they cost.
func Given(addresses []string, httpPort int) (*Target, error) {
	t := &Target{Description: fmt.Sprintf("%d given nodes", len(addresses))}
	var count [wan.Regions]int
	for _, address := range addresses {
		name, dsn, ok := strings.Cut(address, "=")
		if !ok {
			return nil, fmt.Errorf("a node is given as REGION=HOST:PORT or REGION=postgres://..., not %q", address)
		}
		region, err := wan.ParseRegion(name)
		if err != nil {
			return nil, err
		}
		if !strings.ContainsAny(dsn, "/=") {
			dsn = "postgres://admin@" + dsn + "/regionfast"
		}
		config, err := pgconn.ParseConfig(dsn)
		if err != nil {
			return nil, err
		}
		count[region]++
		n := Node{Endpoint: client.Endpoint{Name: fmt.Sprintf("%v-%d", region, count[region]), Region: region, DSN: dsn}}
		if httpPort != 0 {
			n.HTTP = net.JoinHostPort(config.Host, strconv.Itoa(httpPort))
		}
		t.Nodes = append(t.Nodes, n)
	}
	t.supervisor = nobody{t.Nodes}
	return t, nil
}

// nobody keeps given nodes: they can be measured at most.
type nobody struct{ nodes []Node }

var errNoSupervisor = errors.New("the benchmark did not start these nodes, so it cannot stop or start them")

func (nobody) lose(context.Context, string, Loss) error { return errNoSupervisor }
func (nobody) restore(context.Context, string) error    { return errNoSupervisor }

func (k nobody) usage(ctx context.Context) (sum usage, err error) {
	var mu sync.Mutex
	sum.byNode = map[string]time.Duration{}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	err = client.InParallel(ctx, len(k.nodes), len(k.nodes), func(ctx context.Context, i int) error {
		if k.nodes[i].HTTP == "" {
			return nil
		}
		page, err := call(ctx, "http://"+k.nodes[i].HTTP+"/metrics?scope=node", nil)
		mu.Lock()
		defer mu.Unlock()
		for line := range strings.Lines(string(page)) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			switch value, _ := strconv.ParseFloat(text, 64); name {
			case "process_cpu_seconds_total":
				sum.nodes.CPU += duration(value)
				sum.byNode[k.nodes[i].Name] = duration(value)
			case "process_start_time_seconds":
				sum.starts += int64(value)
			case "process_resident_memory_bytes":
				sum.nodes.RSS += int64(value)
			}
		}
		return err
	})
	return sum, err
}

// Described is the cluster that a JSON file describes. docs/benchmarking.md gives the format.
func Described(path string) (*Target, error) {
	var file struct {
		System, Control string
		Nodes           []struct {
			Node
			ReplicaDSN string `json:"replica_dsn"`
		}
	}
	if err := ReadJSON(path, &file); err != nil {
		return nil, err
	}
	t := &Target{Description: fmt.Sprintf("%d %s nodes", len(file.Nodes), file.System), Postgres: file.System == "postgres"}
	for _, n := range file.Nodes {
		if n.ReplicaDSN != "" && n.Region == wan.USCentral {
			n.DSN = n.ReplicaDSN // the primary itself: a relay in its own region would only slow it
		}
		t.Nodes = append(t.Nodes, n.Node)
	}
	t.supervisor = (nobody{t.Nodes})
	if file.Control != "" {
		t.supervisor = controller{file.Control, t.Nodes}
	}
	return t, nil
}

// controller is another program that keeps the servers, and takes orders over HTTP.
type controller struct {
	url   string
	nodes []Node
}

func (c controller) usage(ctx context.Context) (sum usage, err error) {
	type cost struct {
		CPU    float64 `json:"cpu_seconds"`
		RSS    int64   `json:"rss_bytes"`
		Writes int64   `json:"chunks"`
		Late   int64   `json:"late_chunks"`
	}
	var stats struct {
		Nodes []cost
		Relay cost
		Links []struct {
			From, To wan.Region
			Bytes    int64
		}
	}
	page, err := call(ctx, c.url+"/stats", nil)
	if err != nil {
		return sum, err
	}
	err = json.Unmarshal(page, &stats)
	sum.relay = wan.Stats{CPU: duration(stats.Relay.CPU), Writes: stats.Relay.Writes, LateWrites: stats.Relay.Late}
	for _, l := range stats.Links {
		sum.relay.Bytes[l.From][l.To] = l.Bytes
	}
	for _, n := range stats.Nodes {
		sum.nodes.CPU += duration(n.CPU)
		sum.nodes.RSS += n.RSS
	}
	return sum, err
}

func (c controller) order(ctx context.Context, path string, body map[string]any) error {
	text, err := json.Marshal(body)
	if err == nil {
		_, err = call(ctx, c.url+path, text)
	}
	return err
}

func (c controller) lose(ctx context.Context, name string, how Loss) error {
	if how != CutOff {
		return c.order(ctx, "/"+string(how), map[string]any{"targets": []string{name}})
	}
	var rest []string
	for _, n := range c.nodes {
		if n.Name != name && n.Region.String() != name {
			rest = append(rest, n.Name)
		}
	}
	return c.order(ctx, "/partition", map[string]any{"sides": [][]string{{name}, rest}})
}

func (c controller) restore(ctx context.Context, name string) error {
	return errors.Join(c.order(ctx, "/heal", map[string]any{}), c.order(ctx, "/start", map[string]any{"targets": []string{name}}))
}

// call makes a GET request, or a POST if there is a body.
func call(ctx context.Context, url string, body []byte) ([]byte, error) {
	return callThrough(ctx, http.DefaultClient, url, body)
}

func callThrough(ctx context.Context, web *http.Client, url string, body []byte) ([]byte, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s: %.200s", url, response.Status, page)
	}
	return page, err
}

// ReadJSON reads a file into v.
func ReadJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
