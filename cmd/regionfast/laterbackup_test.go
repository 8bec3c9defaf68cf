package main

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
)

// The command of the next release reads the backup, but the nodes of this one must not be given its rows.
func testLaterBackupIsRefused(t *testing.T, present, next string) {
	source, target := newMachine(t, "a").start(next), newMachine(t, "a").start(present)
	source.awaitAnswer("CREATE TABLE IF NOT EXISTS payments AS SELECT 1 AS id", "")
	place := t.TempDir()
	source.says(next, true, "Finished", "backup", place)
	output, _ := exec.Command(present, "backup", "verify", place).CombinedOutput()
	if !strings.Contains(string(output), "manifest.json has format") {
		t.Fatalf("the backup should have a format that the present release refuses: %s", output)
	}

	target.awaitAnswer("SELECT 1", "1")
	await(t, func() error {
		output, err := exec.Command(next, "restore", place, "--host", target.address()).CombinedOutput()
		if err == nil {
			t.Fatalf("a backup of a later format was restored: %s", output)
		} else if !strings.Contains(string(output), "format") {
			return errors.New("the restore failed for another reason than its format: " + string(output))
		}
		return nil
	})
	target.awaitAnswer("SELECT to_regclass('payments') IS NULL", "t")
}
