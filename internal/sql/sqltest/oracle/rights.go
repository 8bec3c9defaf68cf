package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"

	"regionfast/internal/sql/sqltest"
)

// This file compares who may do what. Three roles and admin take turns at random grants, changes and queries.

//go:embed rights.txt
var rightsTemplates string

const statementsPerCast = 500

// choice is a part of a template, such as {a|b}, or {role} for one of the words.
var choice = regexp.MustCompile(`\{[^{}]*\}`)

var words = map[string]string{
	"role": "{ann|bob|cy}@", "grantee": "{role}|{role}|PUBLIC", "schema": "public|s|z", "in": "|{schema}.|{schema}.",
	"table": "{in}{t|t|u}", "new": "{in}|{in}|{in}|pg_temp.", "how": "|CASCADE",
}

func fill(template string, random *rand.Rand) string {
	for choice.MatchString(template) {
		template = choice.ReplaceAllStringFunc(template, func(part string) string {
			part = part[1 : len(part)-1]
			if word, ok := words[part]; ok {
				return "{" + word + "}"
			}
			options := strings.Split(part, "|")
			return options[random.IntN(len(options))]
		})
	}
	return template
}

func compareRights() error {
	admin, err := sqltest.Connect(context.Background(), *postgres)
	if err != nil {
		return err
	}
	defer admin.Close()
	var c rightsComparison
	for i := range uint64(*count / statementsPerCast) {
		err := withBoth(func(pg, ours *sqltest.Client) error { return c.round(pg, ours, *seed+i) })
		_, dropped := admin.Play(withOwnRoles("DROP ROLE IF EXISTS ann@, bob@, cy@"))
		if err := errors.Join(err, dropped); err != nil {
			return fmt.Errorf("seed %d: %w", *seed+i, err)
		}
	}
	fmt.Printf("%d succeeded on both, %d were denied on both, and %d failed on both for the same other reason\n",
		c.allowed, c.denied, c.otherwise)
	fmt.Printf("%d failed on both with different codes, we lack %d, and %d differ\n",
		c.reordered, c.unsupported, c.failed)
	if c.failed > 0 {
		return errors.New("the answers differ")
	}
	return nil
}

// withOwnRoles gives the roles names that no other run uses, since all of PostgreSQL's databases share them.
func withOwnRoles(statement string) string {
	return strings.ReplaceAll(statement, "@", fmt.Sprint(os.Getpid()))
}

type rightsComparison struct {
	allowed, denied, otherwise, unsupported, failed int
	reordered                                       int // had two faults, and the systems found them in another order
}

func (c *rightsComparison) round(pg, ours *sqltest.Client, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	setup, rest, _ := strings.Cut(rightsTemplates, "\n\n")
	script := strings.Split(setup, "\n")
	templates := strings.Split(strings.TrimSpace(rest), "\n")
	for i := range statementsPerCast {
		if i%3 == 0 {
			script = append(script, "SET SESSION AUTHORIZATION {admin|{role}|{role}|{role}}")
		}
		script = append(script, templates[random.IntN(len(templates))])
	}
	name, err := pg.Play("SELECT current_database()")
	if err != nil {
		return err
	}
	for _, template := range script {
		statement := withOwnRoles(fill(template, random))
		got, err := ours.Play(strings.ReplaceAll(statement, "HERE_", "regionfast"))
		if err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
		if slices.Contains(got, "ERROR 0A000") {
			c.unsupported++
			continue
		}
		want, err := pg.Play(strings.ReplaceAll(statement, "HERE_", name[1]))
		if err != nil {
			return err
		}
		if strings.Contains(pg.Message, `column "tableoid"`) {
			return nil // PostgreSQL trips over a sequence's system columns where it would otherwise only warn
		}
		alike := slices.Equal(got, want)
		bothFail := pg.Message != "" && ours.Message != ""
		if *verbose || !alike && !bothFail {
			fmt.Printf("seed %d: %s\n got: %s %s\nwant: %s %s\n", seed, statement,
				strings.Join(got, " ¶ "), ours.Message, strings.Join(want, " ¶ "), pg.Message)
		}
		switch {
		case !alike && !bothFail:
			c.failed++
			return nil // the catalogs may differ from here on
		case !alike:
			c.reordered++
		case slices.Contains(got, "ERROR 42501"):
			c.denied++
		case bothFail:
			c.otherwise++
		case !strings.HasPrefix(statement, "SET SESSION"):
			c.allowed++
		}
	}
	return nil
}
