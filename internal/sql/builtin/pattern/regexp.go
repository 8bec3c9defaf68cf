package pattern

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
)

const (
	// maxPattern and maxProgram bound a compiled expression to about ten megabytes.
	maxPattern = 32 << 10
	maxProgram = 20000
	maxSource  = 4 << 20 // after translation: a class of letters takes up to 8 KB, and one of symbols 25
	maxCached  = 128
	maxOnePass = 1500 // instructions times lists, at up to 300 bytes each: see sizes
	// maxCachedBytes bounds the cache, which any role can fill and no session's memory counts. It has room for
	// maxCached patterns with a few large classes each.
	maxCachedBytes = 32 << 20
	// A search may have a thread at each instruction, each with its own positions of the groups: up to 8 MB.
	maxPositions = 1 << 18
)

// cache saves compiling a pattern for each row. When it is full it starts again.
var cache struct {
	sync.RWMutex
	compiled map[cacheKey]*Regexp
	bytes    int
}

type cacheKey struct {
	pattern, flags string
	underC         bool
}

// Regexp is a compiled expression.
type Regexp struct {
	program *regexp.Regexp
	// afterOne is set if a match depends on what comes before it, as with ^. It matches one character and then the
	// expression, as its first group, so that a search can resume in the middle of a text.
	afterOne *regexp.Regexp
	cost     int // about how many instructions the program has
	bytes    int // about how much memory it keeps
	threads  int // about how much more a search may take, for the positions of the groups
	// parts is set if Go finds where a match starts, but perhaps not where PostgreSQL ends it and its groups.
	parts func() (*part, error)
	// hasBoundary says that it looks for the edge of a word. For Go, only ASCII makes words.
	hasBoundary bool
}

func errInvalid(why string) error {
	return sqlerr.New(sqlerr.InvalidRegularExpression, "invalid regular expression: %s", why)
}

// Compile compiles one of PostgreSQL's regular expressions. It ignores the flag g. The result is for use on the text s.
// Under the collation "C", only ASCII has letters. It calls reserve before it takes much memory.
func Compile(s, pattern, flags string, underC bool, reserve func(bytes int) error) (*Regexp, error) {
	re, err := compileFor(s, pattern, flags, underC, reserve)
	if err != nil {
		return nil, err
	}
	if err := re.reserveFor(s, true, reserve); err != nil {
		return nil, err
	}
	if re.parts != nil {
		_, err = re.parts()
	}
	return re, err
}

// Match reports whether a regular expression matches anywhere in a text.
func Match(s, pattern, flags string, underC bool, reserve func(bytes int) error, interrupted func() error) (bool, error) {
	re, err := compileFor(s, pattern, flags, underC, reserve)
	if err != nil {
		return false, err
	}
	if err := re.reserveFor(s, false, reserve); err != nil {
		return false, err
	}
	return re.match(s, interrupted)
}

// reserveFor counts what a long search holds. That includes the expression, which the cache may drop meanwhile.
func (re *Regexp) reserveFor(s string, withGroups bool, reserve func(int) error) error {
	const brief = 1 << 18 // steps: a few milliseconds, less than it takes to compile a large expression
	if len(s)*re.cost <= brief {
		return nil
	}
	bytes := re.bytes + re.threads
	if withGroups && re.parts != nil {
		bytes += min(len(s)/8*re.cost, maxPositionBytes)
	}
	return reserveIfLarge(reserve, bytes)
}

func compileFor(s, pattern, flags string, underC bool, reserve func(int) error) (*Regexp, error) {
	re, err := cached(pattern, flags, underC, reserve)
	beyondASCII := func(r rune) bool { return r > unicode.MaxASCII && IsAlphanumeric(r) }
	if err == nil && re.hasBoundary && !underC && strings.ContainsFunc(s, beyondASCII) {
		return nil, sqlerr.Unsupported("a word boundary in a regular expression, on text with letters beyond ASCII,")
	}
	return re, err
}

func cached(pattern, flags string, underC bool, reserve func(int) error) (*Regexp, error) {
	cache.RLock()
	re := cache.compiled[cacheKey{pattern, flags, underC}]
	cache.RUnlock()
	if re != nil {
		return re, nil
	}
	re, err := compile(pattern, flags, underC, reserve)
	if err != nil {
		return nil, err
	}
	cache.Lock()
	defer cache.Unlock()
	if cache.compiled == nil || len(cache.compiled) >= maxCached || cache.bytes+re.bytes > maxCachedBytes {
		cache.compiled = map[cacheKey]*Regexp{}
		cache.bytes = 0
	}
	cache.bytes += re.bytes
	cache.compiled[cacheKey{strings.Clone(pattern), strings.Clone(flags), underC}] = re
	return re, nil
}

// To ignore case, Go visits every character of a range, which takes milliseconds if the range goes far beyond ASCII.
const maxWideRanges = 32

var wideRange = regexp.MustCompile(`-(?:\\x\{|[^\x00-\x{7ff}])`)

var embeddedFlags = regexp.MustCompile(`^\(\?([a-z]+)\)`)

// reserveIfLarge leaves ordinary patterns uncounted, so that a payment's CHECK does not fail for others' memory.
func reserveIfLarge(reserve func(int) error, bytes int) error {
	const large = 512 << 10
	if bytes < large {
		return nil
	}
	return reserve(bytes)
}

func compile(pattern, flags string, underC bool, reserve func(int) error) (*Regexp, error) {
	if len(pattern)+len(flags) > maxPattern {
		return nil, errInvalid("regular expression is too complex")
	}
	if embedded := embeddedFlags.FindStringSubmatch(pattern); embedded != nil {
		pattern = pattern[len(embedded[0]):]
		flags = flags + embedded[1]
	}
	var fold, literal string
	lines := "s"
	for _, flag := range flags {
		switch flag {
		case 'g', 't':
		case 'i':
			fold = "i"
		case 'c':
			fold = ""
		case 'n', 'm':
			lines = "m"
		case 's':
			lines = "s"
		case 'w':
			lines = "ms"
		case 'q':
			literal = regexp.QuoteMeta(pattern)
		case 'b', 'e', 'p', 'x':
			return nil, sqlerr.Unsupported(`regular expression option "%c"`, flag)
		default:
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, `invalid regular expression option: "%c"`, flag)
		}
	}
	if literal != "" {
		pattern = literal
	}
	source, edges, err := translate(pattern, lines == "m", fold != "", underC)
	if err != nil {
		return nil, err
	}
	if fold != "" && len(wideRange.FindAllStringIndex(source, maxWideRanges+1)) > maxWideRanges {
		return nil, errInvalid("regular expression is too complex")
	}
	translated := source
	source = "(?" + fold + lines + ")" + source
	const bytesPerCategory, bytesPerSize = 4 << 10, 1500 // to parse, and then to compile, with the garbage
	if err := reserveIfLarge(reserve, 8*len(source)+bytesPerCategory*strings.Count(source, `\p{`)); err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(source, syntax.Perl)
	if cause, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, errInvalid(cause.Code.String())
	}
	re := &Regexp{cost: cost(tree)}
	if n := size(tree); n > maxProgram || n*tree.MaxCap() > maxPositions {
		return nil, errInvalid("regular expression is too complex")
	}
	if err := reserveIfLarge(reserve, bytesPerSize*size(tree)); err != nil {
		return nil, err
	}
	if !edgesTouchWords(translated, edges, underC) {
		return nil, sqlerr.Unsupported(`\m that is not before a word, or \M that is not after one,`)
	}
	if !goDividesAlike(tree, source) {
		re.parts = sync.OnceValues(func() (*part, error) { return partsOf(source) })
	}
	re.hasBoundary = has(tree, syntax.OpWordBoundary) || has(tree, syntax.OpNoWordBoundary)
	whole := tree.String()
	if n, lists := sizes(tree); n*(lists+n/classRunesPerInstruction) > maxOnePass {
		// If ^ comes first, Go may build a faster program, in which each instruction has its own list of the characters
		// that may come next.
		whole = "(?:)(?:" + whole + ")"
	}
	re.bytes = 3*len(whole) + 400*size(tree) // it may have several programs, each with its text
	instructions, _ := sizes(tree)
	re.threads = 32 * instructions * (1 + tree.MaxCap()) // two queues, and two positions for each group
	re.program, err = regexp.Compile(whole)
	if err == nil && looksBack(tree) {
		re.afterOne, err = regexp.Compile("(?s:.)(" + tree.String() + ")")
	}
	if err != nil {
		return nil, errInvalid(err.Error())
	}
	for _, program := range []*regexp.Regexp{re.program, re.afterOne} {
		if program != nil && re.parts == nil {
			program.Longest() // of a|ab, PostgreSQL takes ab
		}
	}
	return re, nil
}

func looksBack(re *syntax.Regexp) bool {
	switch re.Op {
	case syntax.OpBeginLine, syntax.OpBeginText, syntax.OpWordBoundary, syntax.OpNoWordBoundary:
		return true
	}
	return slices.ContainsFunc(re.Sub, looksBack)
}

// cost estimates the instructions to which an expression compiles, counting a large class as several.
func cost(re *syntax.Regexp) int {
	n := 1 + len(re.Rune)/16
	if re.Op == syntax.OpCharClass {
		n = 1 + len(re.Rune)/classRunesPerInstruction
	}
	for _, sub := range re.Sub {
		n += cost(sub)
	}
	return n * max(1, re.Min, re.Max)
}

const classRunesPerInstruction = 24

// size is cost for a program whose repetitions of a class share the list of its characters.
func size(re *syntax.Regexp) int {
	n, lists := sizes(re)
	return n + lists
}

// sizes returns the two parts of size: the instructions, and the classes' lists.
func sizes(re *syntax.Regexp) (n, lists int) {
	var instructions func(*syntax.Regexp) int
	instructions = func(re *syntax.Regexp) int {
		if re.Op == syntax.OpCharClass {
			lists += len(re.Rune) / classRunesPerInstruction
			return 1
		}
		n := 1 + len(re.Rune)/16
		for _, sub := range re.Sub {
			n += instructions(sub)
		}
		return n * max(1, re.Min, re.Max)
	}
	n = instructions(re)
	return n, lists
}

// escapes are those that Go spells differently.
var escapes = map[byte]string{
	'y': `\b`, 'Y': `\B`, 'Z': `\z`, 'b': `\x08`, 'B': `\\`, 'e': `\x1b`,
}

var (
	codePoint    = regexp.MustCompile(`^\\(?:u([[:xdigit:]]{4})|U([[:xdigit:]]{8})|x([[:xdigit:]]+))`)
	bound        = regexp.MustCompile(`^\{\d+(?:,\d*)?\}`)
	leadingZeros = regexp.MustCompile(`([{,])0+(\d)`)
	namedClass   = regexp.MustCompile(`^\[:[a-z]+:\]`)
	// rareInClass finds collating elements, classes of equivalence, and the old way to write a word's boundary.
	rareInClass = regexp.MustCompile(`^\[(?:[.=]|:[<>]:)`)
)

// translate rewrites a pattern in Go's syntax. To ignore case, Go takes all letters that fold alike, and PostgreSQL a
// letter's lower and upper case. So Go is left to do that only for the letters of which it is the same.
func translate(pattern string, byLine, anyCase, underC bool) (source string, edges []edge, err error) {
	var out []byte
	inClass := false
	var classAt int            // where in out the open brackets begin
	var listed strings.Builder // what they hold, but for named classes
	for s := pattern; s != ""; {
		n := 1
		piece := s[:1]
		isNamed := false
		at := len(pattern) - len(s)
		switch {
		case strings.HasPrefix(s, `\m`), strings.HasPrefix(s, `\M`):
			if inClass {
				return "", nil, errInvalid(`invalid escape \ sequence`)
			}
			n = 2
			piece = `\b`
			edges = append(edges, edge{at: len(out), name: s[1:2]})
		case s[0] == '\\' && len(s) > 1 && strings.IndexByte("wWsS", s[1]) >= 0:
			n = 2
			piece = classEscape(s[1], inClass, underC)
			isNamed = true
			if anyCase && !inClass {
				piece = "(?-i:" + piece + ")"
			}
		case anyCase && !inClass && mayFoldOtherwise(s):
			n, piece = eitherCase(s, underC)
		case s[0] == '\\' && len(s) > 1:
			if n, piece, err = translateEscape(s); err != nil {
				return "", nil, err
			}
		case inClass && namedClass.MatchString(s):
			n = len(namedClass.FindString(s))
			piece = s[:n]
			if anyCase && (piece == "[:upper:]" || piece == "[:lower:]") {
				piece = "[:alpha:]"
			}
			piece = namedClassOf(piece, underC)
			isNamed = true
		case inClass && rareInClass.MatchString(s):
			return "", nil, sqlerr.Unsupported("%s in the brackets of a regular expression", s[:2])
		case inClass && s[0] == ']':
			inClass = false
			if anyCase {
				piece = withOtherCases(string(out[classAt:])+"]", listed.String()+"]", underC)
				out = out[:classAt]
			}
		case inClass:
		case s[0] == '[':
			rest, negated := strings.CutPrefix(s[1:], "^")
			n = len(s) - len(rest)
			inClass = true
			classAt = len(out)
			listed.Reset()
			piece = s[:n]
			if negated && byLine {
				piece += `\n`
			}
			if strings.HasPrefix(rest, "]") || strings.HasPrefix(rest, "-") { // which stand for themselves here
				n++
				piece += `\` + rest[:1]
			}
		case s[0] == '{' && bound.MatchString(s):
			n = len(bound.FindString(s))
			piece = leadingZeros.ReplaceAllString(s[:n], "$1$2") // with those, Go takes it for plain text
		case strings.HasPrefix(s, "(?#") || at == 0 && strings.HasPrefix(s, "***"):
			return "", nil, sqlerr.Unsupported("a comment or a director in a regular expression")
		case strings.HasPrefix(s, "(?=") || strings.HasPrefix(s, "(?!") || strings.HasPrefix(s, "(?<"):
			return "", nil, sqlerr.Unsupported("look-ahead or look-behind in a regular expression")
		}
		out = append(out, piece...)
		if inClass && isNamed {
			listed.WriteString(`\d`) // which has no cases, and like it cannot be an end of a range
		} else if inClass {
			listed.WriteString(piece)
		}
		if len(out) > maxSource {
			return "", nil, errInvalid("regular expression is too complex")
		}
		s = s[n:]
	}
	return string(out), edges, nil
}

// oneCharacter translates the character or the code point that a pattern starts with.
func oneCharacter(s string) (length int, piece string) {
	if m := codePoint.FindStringSubmatch(s); m != nil {
		return len(m[0]), `\x{` + m[1] + m[2] + m[3] + "}"
	}
	_, length = utf8.DecodeRuneInString(s)
	return length, s[:length]
}

func translateEscape(s string) (length int, piece string, err error) {
	if codePoint.MatchString(s) {
		length, piece = oneCharacter(s)
		return length, piece, nil
	}
	switch c := s[1]; {
	case c >= '1' && c <= '9':
		return 0, "", sqlerr.Unsupported("a back reference in a regular expression")
	case strings.IndexByte("pPQECz", c) >= 0:
		return 0, "", errInvalid(`invalid escape \ sequence`)
	case c >= 0x80:
		return 1, "", nil
	case c == 'c':
		return 0, "", sqlerr.Unsupported(`\c in a regular expression`)
	case escapes[c] != "":
		return 2, escapes[c], nil
	}
	return 2, s[:2], nil
}
