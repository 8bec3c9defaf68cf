package pattern

import (
	"io"
	"regexp"
	"unicode/utf8"
)

// A search takes up to the text's length times the program's, and nothing can stop Go's regexp in the middle of a
// string. It can be stopped in the middle of a reader, though more slowly. So long searches go through a reader.

// maxUninterrupted bounds the steps of a search that cannot be cancelled, to some tens of milliseconds.
const maxUninterrupted = 1 << 22

// interruptible reads a text, which seems to end once the statement is interrupted.
type interruptible struct {
	rest        string
	interrupted func() error
}

func (r *interruptible) ReadRune() (rune, int, error) {
	if r.rest == "" || r.interrupted() != nil {
		return 0, 0, io.EOF
	}
	c, size := utf8.DecodeRuneInString(r.rest)
	r.rest = r.rest[size:]
	return c, size, nil
}

func (re *Regexp) match(s string, interrupted func() error) (bool, error) {
	if len(s)*re.cost <= maxUninterrupted {
		return re.program.MatchString(s), nil
	}
	matched := re.program.MatchReader(&interruptible{s, interrupted})
	return matched, interrupted()
}

// Groups returns how many groups the expression has.
func (re *Regexp) Groups() int { return re.program.NumSubexp() }

// First returns the positions of the first match and of its groups, or nil.
func (re *Regexp) First(s string, interrupted func() error) ([]int, error) {
	match := re.search(re.program, s, interrupted)
	return match, re.correct(s, match, interrupted)
}

// correct makes the match that Go has found, which may be nil, the one that PostgreSQL would.
func (re *Regexp) correct(s string, match []int, interrupted func() error) error {
	if err := interrupted(); err != nil || match == nil || re.parts == nil {
		return err
	}
	whole, err := re.parts()
	if err != nil {
		return err
	}
	return whole.divide(s, match, interrupted)
}

func (re *Regexp) search(program *regexp.Regexp, s string, interrupted func() error) []int {
	if len(s)*re.cost*(1+re.Groups()/16) <= maxUninterrupted { // each step copies the groups' positions
		return program.FindStringSubmatchIndex(s)
	}
	return program.FindReaderSubmatchIndex(&interruptible{s, interrupted})
}

// next returns the first match that starts at or after a position.
func (re *Regexp) next(s string, from int, interrupted func() error) []int {
	var match []int
	if from > 0 && re.afterOne != nil {
		_, size := utf8.DecodeLastRuneInString(s[:from])
		from -= size
		match = re.search(re.afterOne, s[from:], interrupted)
		if match != nil {
			match = match[2:]
		}
	} else {
		match = re.search(re.program, s[from:], interrupted)
	}
	for i, position := range match {
		if position >= 0 {
			match[i] += from
		}
	}
	return match
}

// Each calls visit with the positions of each match and of its groups, until that returns an error. As in PostgreSQL,
// and unlike in Go, an empty match may directly follow another match.
func (re *Regexp) Each(s string, interrupted func() error, visit func(match []int) error) error {
	for from := 0; from <= len(s); {
		match := re.next(s, from, interrupted)
		if err := re.correct(s, match, interrupted); err != nil || match == nil {
			return err
		}
		if err := visit(match); err != nil {
			return err
		}
		from = match[1]
		if match[0] == match[1] {
			_, size := utf8.DecodeRuneInString(s[from:])
			from += max(size, 1)
		}
	}
	return nil
}
