package pattern

import (
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
)

// Go cannot tell the start of a word, \m, from its end, \M. Its boundary means the same as \m if the expression can go
// on only with a word's character, and the same as \M if it can only have come by one.

// edge is a \m or a \M, which has become a boundary at some place in the translation.
type edge struct {
	at   int
	name string // m or M
}

// edgesTouchWords reports whether a boundary will do for each edge in a translated pattern.
func edgesTouchWords(source string, edges []edge, underC bool) bool {
	if edges == nil {
		return true
	}
	var marked strings.Builder
	done := 0
	for _, e := range edges {
		marked.WriteString(source[done:e.at] + "(?P<" + e.name + ">)")
		done = e.at
	}
	tree, err := syntax.Parse(marked.String()+source[done:], syntax.Perl)
	if err != nil {
		return false
	}
	word := wordRanges()
	if underC {
		word = []rune("09AZ__az")
	}
	forwards := edgeWalk{name: "m", word: word}
	backwards := edgeWalk{name: "M", word: word, backwards: true}
	forwards.meetsWord(tree, false)
	backwards.meetsWord(tree, false)
	return !forwards.inDoubt && !backwards.inDoubt
}

// wordRanges has the first and the last character of each range in \w.
var wordRanges = sync.OnceValue(func() []rune {
	tree, _ := syntax.Parse(classEscape('w', false, false), syntax.Perl)
	return tree.Rune
})

// edgeWalk checks the edges of one kind.
type edgeWalk struct {
	name      string
	backwards bool
	word      []rune // as in wordRanges
	inDoubt   bool   // some edge may not touch a word
}

// meetsWord reports whether a match that enters re must first take a word's character. Beyond says the same of what lies
// past re.
func (w *edgeWalk) meetsWord(re *syntax.Regexp, beyond bool) bool {
	switch re.Op {
	case syntax.OpLiteral:
		r := re.Rune[0]
		if w.backwards {
			r = re.Rune[len(re.Rune)-1]
		}
		return w.within([]rune{r, r})
	case syntax.OpCharClass:
		return w.within(re.Rune)
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return false
	case syntax.OpCapture:
		w.inDoubt = w.inDoubt || re.Name == w.name && !beyond
		return w.meetsWord(re.Sub[0], beyond)
	case syntax.OpQuest:
		return w.meetsWord(re.Sub[0], beyond) && beyond
	case syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		mayBeSkipped := re.Op != syntax.OpPlus && re.Min == 0
		return w.meetsWord(re.Sub[0], false) && (beyond || !mayBeSkipped)
	case syntax.OpAlternate:
		all := true
		for _, sub := range re.Sub {
			all = w.meetsWord(sub, beyond) && all
		}
		return all
	case syntax.OpConcat:
		farthestFirst := slices.Backward(re.Sub)
		if w.backwards {
			farthestFirst = slices.All(re.Sub)
		}
		for _, sub := range farthestFirst {
			beyond = w.meetsWord(sub, beyond)
		}
	}
	return beyond
}

// within reports whether some ranges, in order, hold only characters of words.
func (w *edgeWalk) within(ranges []rune) bool {
	word := w.word
	for ; len(ranges) > 0; ranges = ranges[2:] {
		for len(word) > 0 && word[1] < ranges[0] {
			word = word[2:]
		}
		if len(word) == 0 || ranges[0] < word[0] || ranges[1] > word[1] {
			return false
		}
	}
	return true
}
