package clauses

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"regionfast/internal/lab/proc"
)

// single is a database of one node, for the tests that need no more.
type single struct {
	t       *testing.T
	ip, dir string
	process *proc.Process
}

func newSingle(t *testing.T) *single {
	ip := fmt.Sprintf("127.250.%d.%d", rand.IntN(256), 1+rand.IntN(250))
	return &single{t: t, ip: ip, dir: t.TempDir()}
}

func (s *single) data() string { return filepath.Join(s.dir, "data") }

func (s *single) dsn(role string) string {
	return "postgres://" + role + "@" + s.ip + ":7432/regionfast?sslmode=disable"
}

func (s *single) log() string {
	text, err := os.ReadFile(filepath.Join(s.dir, "log"))
	must(s.t, err)
	return string(text)
}

func (s *single) start(program string, flags ...string) {
	log, err := os.Create(filepath.Join(s.dir, "log"))
	must(s.t, err)
	defer log.Close()
	cmd := exec.Command(program, "start", "--data", s.data(), "--memory", "256MiB",
		"--listen", s.ip+":7400", "--sql", s.ip+":7432", "--http", s.ip+":7480")
	cmd.Args = append(cmd.Args, flags...)
	cmd.Env = []string{"REGIONFAST_WITNESS_DIR=" + filepath.Join(s.dir, "witness")}
	cmd.Stdout = log
	cmd.Stderr = log
	s.process, err = proc.Start(cmd)
	must(s.t, err)
	s.t.Cleanup(s.process.Kill)
}

// serve starts the node, and waits until it answers.
func (s *single) serve(program string, flags ...string) {
	s.t.Helper()
	s.start(program, flags...)
	awaitAnswer(s.t, s.dsn("admin"), "SELECT count(*) > 0 FROM pg_roles", "t")
}

func (s *single) stop(signal syscall.Signal) {
	s.process.Signal(signal)
	<-s.process.Exited()
}

// refuses starts the node, which must exit with status 1 and change nothing in its folder. It returns the log.
func (s *single) refuses(program string, flags ...string) string {
	s.t.Helper()
	before := describeFolder(s.t, s.data())
	s.start(program, flags...)
	select {
	case <-s.process.Exited():
	case <-time.After(patience):
		s.t.Fatalf("with %q the node does not exit:\n%s", flags, s.log())
	}
	if s.process.Status().ExitCode() != 1 {
		s.t.Errorf("with %q the node ended with %v:\n%s", flags, s.process.Status(), s.log())
	}
	if after := describeFolder(s.t, s.data()); after != before {
		s.t.Errorf("with %q the folder changed from\n%s\nto\n%s", flags, before, after)
	}
	return s.log()
}
