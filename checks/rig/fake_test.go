package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

// The test binary doubles as a fake regionfast program. It obeys the flags of
// the real program, learns of init from its peers, answers the rig's queries with
// stub views, and lets tests look inside through its HTTP port.

const (
	fakeTroubleEnv = "FAKE_TROUBLE" // "crash" or "three-replicas"
	fakeNodesEnv   = "FAKE_NODES"   // rows of regionfast.nodes
	fakeSettleTime = 500 * time.Millisecond
)

// fakeState is what a fake node serves at /state.
type fakeState struct {
	PID            int
	Region, Memory string
	Advertise      string
	ClockOffset    string
	Starts         int // as counted in its data folder
	Settled        bool
}

type fakeNode struct {
	data, listen string
	state        fakeState
	readySince   atomic.Pointer[time.Time]
}

func fakeInit(args []string) {
	flags := flag.NewFlagSet("init", flag.ExitOnError)
	host := flags.String("host", "", "")
	insecure := flags.Bool("insecure", false, "")
	flags.Parse(args)
	c, err := net.Dial("tcp", *host)
	if err != nil || !*insecure {
		log.Fatalf("init: %v, insecure %v", err, *insecure)
	}
	if ask(c, 'i') != 'n' {
		log.Fatal("the cluster is already initialised")
	}
}

// ask sends 'i' (init) or 'p' (ping), and learns whether the node was ready: 'y' or 'n'.
func ask(c net.Conn, question byte) byte {
	b := []byte{question}
	c.Write(b)
	if _, err := c.Read(b); err != nil {
		return 0
	}
	return b[0]
}

func fakeStart(args []string) {
	f := &fakeNode{state: fakeState{PID: os.Getpid()}}
	flags := flag.NewFlagSet("start", flag.ExitOnError)
	flags.StringVar(&f.data, "data", "", "")
	flags.StringVar(&f.listen, "listen", "", "")
	flags.StringVar(&f.state.Region, "region", "", "")
	flags.StringVar(&f.state.Advertise, "advertise", "", "")
	flags.StringVar(&f.state.Memory, "memory", "", "")
	sql, web, join := flags.String("sql", "", ""), flags.String("http", "", ""), flags.String("join", "", "")
	insecure := flags.Bool("insecure", false, "")
	flags.Parse(args)
	if !*insecure {
		log.Fatal("no certificates")
	}
	terminated := make(chan os.Signal, 1)
	signal.Notify(terminated, syscall.SIGTERM)

	time.Sleep(200 * time.Millisecond) // so that the first init finds nobody listening
	if os.Getenv(fakeTroubleEnv) == "crash" && f.state.Region == "eu-west" {
		log.Fatal("the disk is on fire")
	}
	starts, _ := os.ReadFile(filepath.Join(f.data, "starts"))
	f.state.Starts = len(starts) + 1
	if err := os.WriteFile(filepath.Join(f.data, "starts"), append(starts, '.'), 0o600); err != nil {
		log.Fatal(err)
	}
	log.Printf("fake node in %s", f.state.Region)
	serve(f.listen, f.servePeer)
	serve(*sql, f.serveSQL)
	for seed := range strings.SplitSeq(*join, ",") {
		go f.awaitInit(seed)
	}
	go func() { log.Fatal(http.ListenAndServe(*web, f)) }()

	<-terminated
	time.Sleep(200 * time.Millisecond)
	log.Print("leases handed over")
}

func serve(addr string, handle func(net.Conn)) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				handle(c)
			}()
		}
	}()
}

func (f *fakeNode) ready() bool  { return f.readySince.Load() != nil }
func (f *fakeNode) becomeReady() { f.readySince.CompareAndSwap(nil, new(time.Now())) }
func (f *fakeNode) settled() bool {
	return f.ready() && time.Since(*f.readySince.Load()) > fakeSettleTime
}

func (f *fakeNode) dial(addr string) (net.Conn, error) {
	ip, _, _ := net.SplitHostPort(f.listen)
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}).Dial("tcp", addr)
}

func (f *fakeNode) awaitInit(seed string) {
	for ; !f.ready(); time.Sleep(50 * time.Millisecond) {
		if c, err := f.dial(seed); err == nil {
			if ask(c, 'p') == 'y' {
				f.becomeReady()
			}
			c.Close()
		}
	}
}

func (f *fakeNode) servePeer(c net.Conn) {
	question := make([]byte, 1)
	for _, err := c.Read(question); err == nil; _, err = c.Read(question) {
		answer := map[bool]string{true: "y", false: "n"}[f.ready()]
		if question[0] == 'i' {
			f.becomeReady()
		}
		io.WriteString(c, answer)
	}
}

func (f *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/health/ready":
		if !f.ready() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	case "/state":
		state := f.state
		offset, _ := os.ReadFile(os.Getenv("REGIONFAST_WALL_CLOCK_OFFSET_FILE"))
		state.ClockOffset, state.Settled = string(offset), f.settled()
		json.NewEncoder(w).Encode(state)
	case "/ping":
		json.NewEncoder(w).Encode(f.ping(r.FormValue("addr")))
	}
}

// ping returns the shortest of three round trips to a peer, or 0 if it is silent.
func (f *fakeNode) ping(addr string) time.Duration {
	c, err := f.dial(addr)
	if err != nil {
		return 0
	}
	defer c.Close()
	best := time.Hour
	for range 3 {
		start := time.Now()
		c.SetDeadline(start.Add(time.Second))
		if ask(c, 'p') == 0 {
			return 0
		}
		best = min(best, time.Since(start))
	}
	return best
}

func (f *fakeNode) serveSQL(c net.Conn) {
	backend := pgproto3.NewBackend(c, c)
	if _, err := backend.ReceiveStartupMessage(); err != nil {
		return
	}
	backend.Send(&pgproto3.AuthenticationOk{})
	for {
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		backend.Flush()
		message, _ := backend.Receive()
		q, ok := message.(*pgproto3.Query)
		if !ok {
			return
		}
		rows := f.view(q.String)
		backend.Send(&pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, len(rows[0]))})
		for _, row := range rows {
			backend.Send(&pgproto3.DataRow{Values: row})
		}
		backend.Send(&pgproto3.CommandComplete{CommandTag: []byte("SELECT")})
	}
}

func (f *fakeNode) view(sql string) (rows [][][]byte) {
	if strings.Contains(sql, "regionfast.nodes") {
		var count int
		fmt.Sscan(os.Getenv(fakeNodesEnv), &count)
		for id := range count {
			rows = append(rows, [][]byte{fmt.Append(nil, id)})
		}
		return rows
	}
	healthy, replicas := "f", "{1,2,3,4,5}"
	if f.settled() {
		healthy = "t"
	}
	if os.Getenv(fakeTroubleEnv) == "three-replicas" {
		replicas = "{1,2,3}"
	}
	return [][][]byte{{[]byte("t"), []byte("{1,2,3,4,5}")}, {[]byte(healthy), []byte(replicas)}}
}
