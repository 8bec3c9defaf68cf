package pattern

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
)

// divider finds where a match ends and how its groups divide it, by the rules in preference.go. To cut a stretch of
// text in two, it reads backward to learn where the right part could begin, and then forward to choose, among those
// places, the end that the left part prefers.
type divider struct {
	text        string
	match       []int
	interrupted func() error
	room        int // for sets of positions, in bytes
	err         error
}

// maxPositionBytes bounds the sets of positions that one match needs at once. Each has a bit for each byte of text.
const maxPositionBytes = 32 << 20

// divide corrects a match of which only the start is known to be right.
func (whole *part) divide(text string, match []int, interrupted func() error) error {
	d := divider{text: text, match: match, interrupted: interrupted, room: maxPositionBytes}
	for i := 1; i < len(match); i++ {
		match[i] = -1
	}
	match[1] = d.preferredEnd(whole, match[0], len(text), func(int) bool { return true })
	d.divide(whole, match[0], match[1])
	return d.err
}

// divide sets the groups of a part that is known to match the text between two positions.
func (d *divider) divide(p *part, begin, end int) {
	if d.err != nil {
		return
	}
	defer func(room int) { d.room = room }(d.room)
	switch p.kind {
	case group:
		d.match[2*p.number] = begin
		d.match[2*p.number+1] = end
		d.divide(p.sub[0], begin, end)
	case sequence:
		d.divideSequence(p.sub, begin, end)
	case choice:
		if i := slices.IndexFunc(p.sub, func(branch *part) bool { return d.matches(branch, begin, end) }); i >= 0 {
			d.divide(p.sub[i], begin, end)
		}
	case iteration:
		d.divideIteration(p, begin, end)
	}
}

func (d *divider) divideSequence(parts []*part, begin, end int) {
	mayEnd := make([]func(int) bool, len(parts))
	mayEnd[len(parts)-1] = at(end)
	for i := len(parts) - 1; i > 0; i-- {
		mayEnd[i-1] = d.beginnings(parts[i], begin, end, mayEnd[i]).has
	}
	for i, p := range parts {
		middle := d.preferredEnd(p, begin, end, mayEnd[i])
		d.divide(p, begin, middle)
		begin = middle
	}
}

// divideIteration cuts the text into rounds that are not empty, and leaves the groups of the last.
func (d *divider) divideIteration(p *part, begin, end int) {
	operand := p.sub[0]
	if begin == end {
		if operand.prefers != shortest && d.matches(operand, begin, end) {
			d.divide(operand, begin, end)
		}
		return
	}
	// leaving[n] has the positions from which n more rounds, or fewer, reach the end. The last does for any number.
	leaving := []func(int) bool{at(end)}
	if p.most < 0 {
		leaving[0] = d.beginnings(p, begin, end, at(end)).has
	}
	for len(leaving) < p.most {
		more := d.beginnings(operand, begin, end, leaving[len(leaving)-1])
		leaving = append(leaving, func(position int) bool { return position == end || more.has(position) })
	}
	for left := len(leaving) - 1; d.err == nil; left = max(left-1, 0) {
		next := d.preferredEnd(operand, begin, end, func(position int) bool {
			return position > begin && leaving[left](position)
		})
		if next == end {
			d.divide(operand, begin, end)
			return
		}
		begin = next
	}
}

func at(position int) func(int) bool { return func(other int) bool { return other == position } }

func (d *divider) matches(p *part, begin, end int) (matched bool) {
	d.run(p.forward, begin, end, nil, func(position int) bool {
		matched = position == end
		return true
	})
	return matched
}

// preferredEnd returns the first or the last of the allowed positions at which a part can end. There must be one.
func (d *divider) preferredEnd(p *part, begin, limit int, allowed func(int) bool) int {
	end := -1
	d.run(p.forward, begin, limit, nil, func(position int) bool {
		if allowed(position) {
			end = position
		}
		return end < 0 || p.prefers != shortest
	})
	if end < 0 && d.err == nil {
		d.err = sqlerr.Unsupported("finding the groups of this regular expression")
	}
	return max(end, begin)
}

// positions is a set of those from first on.
type positions struct {
	first int
	bits  []byte
}

func (s positions) has(position int) bool {
	i := position - s.first
	return i/8 < len(s.bits) && s.bits[i/8]&(1<<(i%8)) != 0
}

// beginnings returns the positions from which a part can match up to one where it may end.
func (d *divider) beginnings(p *part, limit, end int, mayEnd func(int) bool) positions {
	size := (end-limit)/8 + 1
	d.room -= size
	if d.room < 0 && d.err == nil {
		d.err = sqlerr.New(sqlerr.ProgramLimitExceeded, "the match is too long to find so many groups in it")
	}
	if d.err != nil {
		return positions{first: limit}
	}
	set := positions{limit, make([]byte, size)}
	d.run(p.backward, end, limit, mayEnd, func(position int) bool {
		set.bits[(position-limit)/8] |= 1 << ((position - limit) % 8)
		return true
	})
	return set
}

// run reads the text from one position to another, in either direction, and follows all paths through a program at
// once. They start wherever starts says, or if that is nil at the first position. It calls accept at each position where
// one of them is complete, until that returns false.
func (d *divider) run(program *syntax.Prog, from, to int, starts, accept func(position int) bool) {
	visited := make([]int, len(program.Inst)) // the last step at which each instruction was reached
	var pending, waiting []uint32
	for position, step := from, 1; d.err == nil; step++ {
		if starts == nil && position == from || starts != nil && starts(position) {
			pending = append(pending, uint32(program.Start))
		}
		before, beforeSize := utf8.DecodeLastRuneInString(d.text[:position])
		after, afterSize := utf8.DecodeRuneInString(d.text[position:])
		context := syntax.EmptyOpContext(unlessAbsent(before, beforeSize), unlessAbsent(after, afterSize))
		complete := false
		for waiting = waiting[:0]; len(pending) > 0; {
			pc := pending[len(pending)-1]
			pending = pending[:len(pending)-1]
			if visited[pc] == step {
				continue
			}
			visited[pc] = step
			switch inst := &program.Inst[pc]; inst.Op {
			case syntax.InstMatch:
				complete = true
			case syntax.InstAlt, syntax.InstAltMatch:
				pending = append(pending, inst.Out, inst.Arg)
			case syntax.InstNop, syntax.InstCapture, syntax.InstEmptyWidth:
				if inst.Op != syntax.InstEmptyWidth || syntax.EmptyOp(inst.Arg)&^context == 0 {
					pending = append(pending, inst.Out)
				}
			case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
				waiting = append(waiting, pc)
			}
		}
		if complete && !accept(position) || position == to || starts == nil && len(waiting) == 0 {
			return
		}
		next, size := after, afterSize
		if to < from {
			next, size = before, -beforeSize
		}
		for _, pc := range waiting {
			if inst := &program.Inst[pc]; inst.MatchRune(next) {
				pending = append(pending, inst.Out)
			}
		}
		position += size
		d.err = d.interrupted()
	}
}

// unlessAbsent returns -1, which stands for an end of the text, in place of a character that is not there.
func unlessAbsent(r rune, size int) rune {
	if size == 0 {
		return -1
	}
	return r
}
