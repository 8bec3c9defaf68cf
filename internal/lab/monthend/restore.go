package monthend

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/proc"
)

// The dump has the ledger in the schema "moved". These questions must get the source's answers after the restore.
var catalogQuestions = []string{
	"SELECT indexname FROM pg_indexes WHERE schemaname = 'moved' AND tablename NOT LIKE 'entries_2%' ORDER BY 1",
	`SELECT conname FROM pg_constraint c JOIN pg_namespace n ON n.oid = c.connamespace
		WHERE nspname = 'moved' AND contype = 'f' AND convalidated ORDER BY 1`,
}

// dump loads the year's ledger into a PostgreSQL of its own, and dumps it into a folder. The step restores that.
func (r *run) dump(ctx context.Context, dir string) (step, error) {
	source, err := localcluster.StartPublisher(ctx, r.SourceBin)
	if err != nil {
		return step{}, err
	}
	defer source.Close()
	dsn := source.DSN(localcluster.PostgresPrimary)
	inSchema := dsn + "&search_path=moved"
	tables := append(r.books.tables(), r.books.entriesThrough(r.books.transfers))
	if err := execAll(ctx, inSchema, append([]string{"CREATE SCHEMA moved"}, schema()...)...); err != nil {
		return step{}, err
	}
	if err := load(ctx, inSchema, tables...); err != nil {
		return step{}, err
	}
	catalog := map[string]rows{}
	for _, sql := range catalogQuestions {
		err := withConn(ctx, dsn, func(conn *pgx.Conn) (err error) {
			catalog[sql], err = ask(ctx, conn, sql)
			return err
		})
		if err != nil {
			return step{}, err
		}
	}

	jobs := "--jobs=" + strconv.Itoa(r.Jobs)
	s := step{name: "pg_restore"}
	s.work = func(ctx context.Context, _ *pgx.Conn) error {
		return r.runTool(ctx, "pg_restore", jobs, "--no-owner", "--exit-on-error", "--dbname", r.dsn(nearRegion), dir)
	}
	s.check = func(ctx context.Context, conn *pgx.Conn, _ outcome) error {
		for _, t := range tables {
			if err := t.check(ctx, conn, "moved."+t.name); err != nil {
				return err
			}
		}
		for sql, want := range catalog {
			if err := expect(ctx, conn, sql, want); err != nil {
				return err
			}
		}
		return nil
	}
	err = r.runTool(ctx, "pg_dump", jobs, "--format=directory", "--compress=1", "--file", dir, "--dbname", dsn)
	return s.uncheckedIfFailed(), err
}

// runTool runs one of PostgreSQL's programs. When ctx ends it gets SIGTERM, on which it cancels its statements.
func (r *run) runTool(ctx context.Context, program string, args ...string) error {
	var output bytes.Buffer
	cmd := exec.Command(filepath.Join(r.SourceBin, program), args...)
	cmd.Stderr = &output
	tool, err := proc.Start(cmd)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { tool.Signal(syscall.SIGTERM) })
	defer stop()
	if status := tool.Status(); !status.Success() {
		return fmt.Errorf("%s: %v: %s", program, status, bytes.TrimSpace(output.Bytes()))
	}
	return nil
}
