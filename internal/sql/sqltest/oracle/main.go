// Command oracle asks a running PostgreSQL 15 for the right answers. It makes a scratch database there.
//
//	oracle -postgres URL record FILE...             write PostgreSQL's answers into scripts
//	oracle -postgres URL diff FILE...               play scripts on both systems, and print the steps that differ
//	oracle -postgres URL [-seed 1] [-n 10000] compare   run generated statements on both systems
//	oracle -postgres URL [-seed 1] [-n 10000] rights    the same for random grants, and statements of several roles
//	oracle [-seed 1] [-n 10000] generate            print them as a script, to be recorded
//	oracle -postgres URL suite FOLDER [NAME...]     run its regression suite (src/test/regress) on both systems
//
// PostgreSQL's user should be called admin, as Regionfast's is.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/sqltest"
)

var (
	postgres   = flag.String("postgres", "postgres://admin@127.0.0.1:5433/postgres", "URL of PostgreSQL")
	regionfast = flag.String("regionfast", "", "URL of Regionfast (default: an engine in this process, over memory)")
	seed       = flag.Uint64("seed", 1, "seed of the first set of tables; each later set takes the next")
	inStep     = flag.Bool("in-step", false, "for suite: keep from PostgreSQL what we refuse, so that no difference is due to that")
	wide       = flag.Bool("wide", true, "generate views, routines, partitions, parameters and schema changes too")
	histories  = flag.Bool("histories", false, "generate transactions that may fail, over constraints and triggers")
	reports    = flag.Bool("reports", false, "generate reports over tables of some hundreds of rows")
	verbose    = flag.Bool("v", false, "for rights: print every statement, with both answers")
	pieces     = flag.Int("pieces", 0, "have the engine in this process sweep its tables in pieces of so many rows")
	workMemory = flag.Int("work-memory", 0, "have its operators spill to the disk beyond so many bytes")
	count      = flag.Int("n", 10000, "number of statements")
)

const statementsPerSetup = 100

func main() {
	log.SetFlags(0)
	flag.Parse()
	var err error
	switch flag.Arg(0) {
	case "record":
		for _, path := range flag.Args()[1:] {
			err = errors.Join(err, withPostgres(func(pg *sqltest.Client) error { return record(pg, path) }))
		}
	case "diff":
		for _, path := range flag.Args()[1:] {
			err = errors.Join(err, withBoth(func(pg, ours *sqltest.Client) error { return diff(pg, ours, path) }))
		}
	case "compare":
		err = withBoth(compare)
	case "rights":
		err = compareRights()
	case "suite":
		err = runSuite(flag.Arg(1), flag.Args()[min(2, flag.NArg()):])
	case "generate":
		for i := range uint64(*count / statementsPerSetup) {
			g := newGenerator(*seed + i)
			fmt.Println(strings.Join(append(g.Setup(), statements(g)...), "\n"))
		}
	default:
		err = errors.New("usage: oracle [flags] record FILE... | diff FILE... | compare | rights | generate")
	}
	if err != nil {
		log.Fatal(err)
	}
}

func newGenerator(seed uint64) *sqltest.Generator {
	if *reports {
		return sqltest.NewReportGenerator(seed)
	}
	if *histories {
		return sqltest.NewHistoryGenerator(seed)
	} else if *wide {
		return sqltest.NewWideGenerator(seed)
	}
	return sqltest.NewGenerator(seed)
}

func statements(g *sqltest.Generator) []string {
	all := make([]string, statementsPerSetup)
	for i := range all {
		all[i] = g.Statement()
	}
	return all
}

// withPostgres is withDatabase for a function that takes a client.
func withPostgres(f func(*sqltest.Client) error) error {
	return withDatabase(func(url string) error {
		pg, err := sqltest.Connect(context.Background(), url)
		if err != nil {
			return err
		}
		defer pg.Close()
		return f(pg)
	})
}

// withDatabase runs f on an empty database that sorts text by its bytes, as Regionfast does.
func withDatabase(f func(url string) error) error {
	admin, err := sqltest.Connect(context.Background(), *postgres)
	if err != nil {
		return err
	}
	defer admin.Close()
	name := fmt.Sprint("oracle_", os.Getpid(), "_", time.Now().UnixNano())
	if _, err := admin.Play("CREATE DATABASE " + name + " TEMPLATE template0 ENCODING 'UTF8' LC_COLLATE 'C' LC_CTYPE 'C.UTF-8'"); err != nil || admin.Message != "" {
		return errors.Join(err, errors.New(admin.Message))
	}
	defer admin.Play("DROP DATABASE " + name + " WITH (FORCE)")
	scratch, err := url.Parse(*postgres)
	if err != nil {
		return err
	}
	scratch.Path = name
	scratch.RawQuery = strings.TrimPrefix(scratch.RawQuery+"&TimeZone=UTC&jit=off", "&")
	return f(scratch.String())
}

func record(pg *sqltest.Client, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	steps := sqltest.ParseScript(string(text))
	for i, step := range steps {
		if step.Differs() {
			continue
		}
		if steps[i].Output, err = pg.Play(step.Input); err != nil {
			return fmt.Errorf("%s:%d: %w", path, step.Line, err)
		}
	}
	return os.WriteFile(path, []byte(sqltest.FormatScript(steps)), 0o644)
}

// withBoth is withPostgres for a function that takes a client of ours too.
func withBoth(f func(pg, ours *sqltest.Client) error) error {
	address := *regionfast
	if address == "" {
		store := memkv.New()
		store.DivideEvery(*pieces)
		server, err := sqltest.StartSpillingServer(store, *workMemory)
		if err != nil {
			return err
		}
		defer server.Stop()
		address = server.URL("admin")
	}
	ours, err := sqltest.Connect(context.Background(), address)
	if err != nil {
		return err
	}
	defer ours.Close()
	return withPostgres(func(pg *sqltest.Client) error { return f(pg, ours) })
}

func diff(pg, ours *sqltest.Client, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for _, step := range sqltest.ParseScript(string(text)) {
		want, theirErr := pg.Play(step.Input)
		got, err := ours.Play(step.Input)
		if err := errors.Join(theirErr, err); err != nil {
			return fmt.Errorf("%s:%d: %w", path, step.Line, err)
		}
		if !slices.Equal(got, want) {
			if len(got) > 8 {
				got, want = missing(got, want), missing(want, got)
			}
			fmt.Printf("%d: %.400s\n   got: %s %s\n  want: %s %s\n", step.Line, step.Input,
				strings.Join(got, " ¶ "), ours.Message, strings.Join(want, " ¶ "), pg.Message)
		}
	}
	return nil
}

func compare(pg, ours *sqltest.Client) error {
	c := comparison{pg: pg, ours: ours}
	for i := range uint64(*count / statementsPerSetup) {
		if err := c.round(*seed + i); err != nil {
			return fmt.Errorf("seed %d: %w", *seed+i, err)
		}
	}
	fmt.Printf("PostgreSQL refused %d statements, and we %d, which are not counted\n", c.refused, c.unsupported)
	fmt.Printf("%d passed, %d failed\n", c.passed, c.failed)
	if c.failed > 0 {
		return errors.New("the answers differ")
	}
	return nil
}

var writes = regexp.MustCompile(`INSERT|UPDATE|DELETE`)

var modifier = regexp.MustCompile(`\(\d+\)`)

func withoutModifiers(lines []string) []string {
	for i, line := range lines {
		lines[i] = modifier.ReplaceAllString(line, "")
	}
	return lines
}

type comparison struct {
	pg, ours                             *sqltest.Client
	passed, failed, refused, unsupported int
}

// round compares the answers over one set of tables.
func (c *comparison) round(seed uint64) error {
	g := newGenerator(seed)
	setup := strings.Join(g.Setup(), ";")
	for _, client := range []*sqltest.Client{c.pg, c.ours} {
		if _, err := client.Play(setup); err != nil || client.Message != "" {
			return fmt.Errorf("%s: %s: %v", setup, client.Message, err)
		}
	}
	all := statements(g)
	for _, split := range g.Splits() {
		if _, err := c.ours.Play(split); err != nil {
			return err
		}
	}
	if *histories {
		return c.history(seed, all)
	}
	for _, statement := range all {
		want, err := c.pg.Play(statement)
		if err != nil {
			return err
		}
		if c.pg.Message != "" { // a FULL JOIN that it cannot plan, for one
			c.refused++
			continue
		}
		got, err := c.ours.Play(statement)
		if err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
		// PostgreSQL reports a column's modifier after simplifying the query, so that depends on its planner.
		got, want = withoutModifiers(got), withoutModifiers(want)
		if slices.Equal(got, want) {
			c.passed++
			continue
		}
		c.failed++
		fmt.Printf("seed %d: %s\n got: %s %s\nwant: %s\n", seed, statement, strings.Join(got, " ¶ "), c.ours.Message, strings.Join(want, " ¶ "))
		if writes.MatchString(statement) {
			break // after a wrong write, the tables differ
		}
	}
	return nil
}
