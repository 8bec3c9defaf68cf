package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/lab/testbinary"
)

// startLoggingTo starts a one-node database.
func (m *machine) startLoggingTo(binary string, log io.Writer) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	m.process = exec.CommandContext(ctx, binary, "start", "--data", m.dir+"/data", "--memory", "128MiB",
		"--listen", m.address(), "--sql", m.ip+":15432", "--http", m.ip+":17480")
	m.process.Stderr = log
	m.process.Env = []string{"REGIONFAST_WITNESS_DIR=off", "REGIONFAST_PEERS_DIR=off"}
	must(m.t, m.process.Start())
	m.t.Cleanup(func() {
		cancel()
		m.process.Wait()
	})
}

// awaitMetric waits until a line of the node's metrics begins with a pattern.
func (m *machine) awaitMetric(pattern string) {
	m.t.Helper()
	await(m.t, func() error {
		response, err := http.Get("http://" + m.ip + ":17480/metrics?scope=node")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		page, _ := io.ReadAll(response.Body)
		if !regexp.MustCompile(`\n` + pattern).Match(page) {
			return fmt.Errorf("no metric matches %s", pattern)
		}
		return nil
	})
}

func TestNeitherTheLogNorAStraySignalStopsANode(t *testing.T) {
	binary := testbinary.Build(t, "-buildvcs=false", "-ldflags=-s")
	newPipe := func(t *testing.T) (reader, writer *os.File) {
		reader, writer, err := os.Pipe()
		must(t, err)
		t.Cleanup(func() {
			reader.Close()
			writer.Close()
		})
		return reader, writer
	}
	fill := func(t *testing.T, pipe *os.File) {
		fd := int(pipe.Fd())
		must(t, syscall.SetNonblock(fd, true))
		for err := error(nil); err == nil; {
			_, err = syscall.Write(fd, []byte{'\n'})
		}
		must(t, syscall.SetNonblock(fd, false))
	}

	t.Run("a log that is never read", func(t *testing.T) {
		_, writer := newPipe(t)
		fill(t, writer)
		m := newMachine(t, "")
		m.startLoggingTo(binary, writer)
		m.awaitAnswer("SELECT 1", "1")

		second := &machine{t: t, ip: m.ip, dir: t.TempDir()}
		second.startLoggingTo(binary, writer)
		second.process.Wait()
		if state := second.process.ProcessState; state.ExitCode() != 1 {
			t.Errorf("a node whose ports are taken ended with %v", state)
		}
		m.stop()
	})

	t.Run("a log whose reader has gone", func(t *testing.T) {
		reader, writer := newPipe(t)
		must(t, reader.Close())
		m := newMachine(t, "")
		m.startLoggingTo(binary, writer)
		m.awaitAnswer("SELECT 1", "1")
		m.awaitMetric(`regionfast_log_dropped_lines_total [1-9]`)
		m.stop()
	})

	t.Run("signals", func(t *testing.T) {
		reader, writer := newPipe(t)
		m := newMachine(t, "")
		m.startLoggingTo(binary, writer)
		must(t, writer.Close())
		m.awaitAnswer("SELECT 1", "1")
		for _, quiet := range []syscall.Signal{syscall.SIGPIPE, syscall.SIGALRM, syscall.SIGTTIN, syscall.SIGTTOU} {
			must(t, m.process.Process.Signal(quiet))
		}
		lines := bufio.NewScanner(reader)
		for _, logged := range []syscall.Signal{syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGTSTP} {
			must(t, m.process.Process.Signal(logged))
			for lines.Scan() && !strings.Contains(lines.Text(), "ignored a signal") {
			}
			if !strings.Contains(lines.Text(), logged.String()) {
				t.Fatalf("the node did not outlive the signal %q", logged)
			}
		}
		m.awaitAnswer("SELECT 1", "1")
		m.stop()
	})

	// The kernel dooms a process as it sends it a fatal signal, so the SIGTERM cannot overtake that.
	t.Run("the first real-time signal", func(t *testing.T) {
		const firstRealTime = syscall.Signal(34)
		m := newMachine(t, "")
		m.startLoggingTo(binary, io.Discard)
		m.awaitAnswer("SELECT 1", "1")
		must(t, m.process.Process.Signal(firstRealTime))
		must(t, m.process.Process.Signal(syscall.SIGTERM))
		symptom := m.process.Wait()
		if symptom != nil && m.process.ProcessState.Sys().(syscall.WaitStatus).Signal() != firstRealTime {
			t.Fatal(symptom)
		}
		knownbug.Expect(t, "signal-34", symptom)
	})
}
