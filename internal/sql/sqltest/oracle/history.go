package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"regionfast/internal/sql/sqltest"
)

var (
	// rowError matches the errors of which a statement may meet several, in the order of its rows.
	rowError = regexp.MustCompile(`^ERROR (2[1237]|44|P0)...( \S+)?$`)
	// nameTaken matches the errors for a name that is in use, which a statement may have besides another.
	nameTaken = regexp.MustCompile(`^ERROR 42(710|P05)`)
	// theirLimit matches those of PostgreSQL's errors that come of how it works, and that we need not have.
	theirLimit = regexp.MustCompile(`^ERROR (0A000|55006)`)
)

// history compares the answers to a history's statements, errors included. It stops once the tables may differ.
func (c *comparison) history(seed uint64, statements []string) error {
	defer c.rollBack()
	for i, statement := range statements {
		inBlock := c.ours.InTransaction
		got, err := c.ours.Play(statement)
		if err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
		if last(got) == "ERROR 0A000" {
			c.unsupported++
			statement = "SELECT 1 / 0" // so that its transaction fails too
		}
		want, err := c.pg.Play(statement)
		switch {
		case err != nil:
			return err
		case last(got) == "ERROR 0A000":
			if slices.Contains(got, "PREPARE") { // which outlasts the error
				return nil
			}
		case theirLimit.MatchString(last(want)):
			c.refused++
			if !inBlock {
				return nil
			} else if err := c.rollBack(); err != nil {
				return err
			}
		case slices.Equal(withoutModifiers(got), withoutModifiers(want)),
			strings.Contains(statement, "; ") && len(got) == len(want) && missing(got, want) == nil, // one may be unsorted
			rowError.MatchString(last(got)) && rowError.MatchString(last(want)),
			c.ours.Message != "" && nameTaken.MatchString(last(want)):
			c.passed++
		default:
			c.failed++
			fmt.Printf("seed %d, step %d: %s\n got: %s %s\nwant: %s %s\n", seed, i, statement,
				strings.Join(missing(got, want), " ¶ "), c.ours.Message, strings.Join(missing(want, got), " ¶ "), c.pg.Message)
			return nil
		}
	}
	return nil
}

func (c *comparison) rollBack() error {
	var err error
	for _, client := range []*sqltest.Client{c.pg, c.ours} {
		_, failed := client.Play("ROLLBACK")
		err = errors.Join(err, failed)
	}
	return err
}

func last(lines []string) string { return lines[len(lines)-1] }

// missing returns the lines of one answer that another lacks.
func missing(lines, other []string) (rest []string) {
	other = slices.Clone(other)
	for _, line := range lines {
		if i := slices.Index(other, line); i >= 0 {
			other = slices.Delete(other, i, i+1)
		} else {
			rest = append(rest, line)
		}
	}
	return rest
}
