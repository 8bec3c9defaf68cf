package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/term"

	"regionfast/internal/base/logqueue"
)

// This file has what the commands that run for months, start and archive, need of their process.

// lastWordsTimeout is how long an exit waits for the log's reader. A supervisor can restart only a process that has ended.
const lastWordsTimeout = 2 * time.Second

// daemonLog is nil until becomeDaemon has been called.
var daemonLog atomic.Pointer[logqueue.Queue]

// becomeDaemon returns a log on standard error that holds nobody up, and keeps stray signals from stopping or ending
// the process.
func becomeDaemon(level, format string) (*logqueue.Queue, error) {
	handlers, err := logFormat(level, format)
	if err != nil {
		return nil, err
	}
	queue := logqueue.New(context.Background(), os.Stderr, handlers)
	daemonLog.Store(queue)
	log := queue.Logger()
	slog.SetDefault(log)
	ignoreStraySignals(log)
	return queue, nil
}

func logFormat(level, format string) (func(io.Writer) slog.Handler, error) {
	var least slog.Level
	if least.UnmarshalText([]byte(level)) != nil {
		return nil, fmt.Errorf("--log-level %q must be debug, info, warn or error", level)
	}
	switch options := (&slog.HandlerOptions{Level: least}); format {
	case "text":
		return func(to io.Writer) slog.Handler { return slog.NewTextHandler(to, options) }, nil
	case "json":
		return func(to io.Writer) slog.Handler { return slog.NewJSONHandler(to, options) }, nil
	}
	return nil, fmt.Errorf("--log-format %q must be text or json", format)
}

// ignoreStraySignals leaves the signals that ask for an exit, SIGINT, SIGTERM, SIGQUIT and SIGABRT, and those of a
// crash. Go itself ignores the signals that are not named here.
func ignoreStraySignals(log *slog.Logger) {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTIN, syscall.SIGTTOU) // the log itself can cause these, so they are not logged
	stray := make(chan os.Signal, 1)
	signal.Notify(stray, syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2)
	if !term.IsTerminal(int(os.Stdin.Fd())) { // at a terminal, Ctrl-Z is meant
		signal.Notify(stray, syscall.SIGTSTP)
	}
	go func() {
		for received := range stray {
			log.Info("ignored a signal; SIGTERM stops this process", "signal", received.String())
		}
	}()
}

// sayLastWords writes to standard error, after whatever the log has queued.
func sayLastWords(words string) {
	if queue := daemonLog.Load(); queue != nil {
		queue.Finish(words, lastWordsTimeout)
	} else if words != "" {
		fmt.Fprint(os.Stderr, words)
	}
}
