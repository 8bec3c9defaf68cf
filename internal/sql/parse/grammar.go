package parse

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The library's grammar is that of PostgreSQL 17, with a scanner that reports comments. This file makes up for where it
// reads a statement of PostgreSQL 15 otherwise. It edits the text without moving any token, so locations stay true.

// laterKeywords are plain names in PostgreSQL 15.
var laterKeywords = strings.Fields(`json_array json_arrayagg json_exists json_objectagg json_query json_scalar
	json_serialize json_table json_value merge_action system_user`)

// parseAs15 is the library's Parse for the language of PostgreSQL 15.
func parseAs15(sql string) (*pg.ParseResult, error) {
	lower := strings.ToLower(sql)
	has := func(word string) bool { return strings.Contains(lower, word) }
	if !has(`\v`) && !slices.ContainsFunc(laterKeywords, has) {
		// A comment breaks pairs of tokens such as NOT IN, NULLS FIRST and the halves of a string, but only loudly.
		if tree, err := pg.Parse(sql); err == nil || !has("--") && !has("/*") {
			return tree, err
		}
	}
	text := []byte(sql)
	eachToken(text, func(t *pg.ScanToken, token []byte) {
		if t.Token == pg.Token_SQL_COMMENT || t.Token == pg.Token_C_COMMENT {
			blank(token)
		}
	})
	placeholders := map[string]string{} // by keyword
	eachToken(text, func(t *pg.ScanToken, token []byte) {
		if t.Token == pg.Token_SCONST && (token[0] == 'e' || token[0] == 'E') {
			unescapeV(token)
		} else if t.KeywordKind != pg.KeywordKind_NO_KEYWORD {
			replaceByPlaceholder(token, placeholders)
		}
	})
	var pairs []string
	for word, name := range placeholders {
		pairs = append(pairs, name, word)
	}
	reveal := strings.NewReplacer(pairs...)
	tree, err := pg.Parse(string(text))
	if err != nil {
		return nil, inTermsOf(sql, string(text), reveal, err)
	}
	if len(placeholders) > 0 {
		Each(tree, func(m proto.Message) { rename(m.ProtoReflect(), reveal) })
	}
	return tree, nil
}

// eachToken visits the tokens of a text. It visits none if the text cannot be scanned, which parsing then reports.
func eachToken(text []byte, visit func(*pg.ScanToken, []byte)) {
	scanned, _ := pg.Scan(string(text))
	for _, t := range scanned.GetTokens() {
		if t.End > t.Start { // the scanner gives no end for some strings
			visit(t, text[t.Start:t.End])
		}
	}
}

// replaceByPlaceholder replaces a later keyword by a random name, which no other name or string can be taken for.
func replaceByPlaceholder(keyword []byte, placeholders map[string]string) {
	word := strings.ToLower(string(keyword))
	if !slices.Contains(laterKeywords, word) {
		return
	}
	if placeholders[word] == "" {
		placeholders[word] = "_" + strings.ToLower(rand.Text())[:len(word)-1]
	}
	copy(keyword, placeholders[word])
}

// blank turns a comment into spaces.
func blank(comment []byte) {
	for i, b := range comment {
		if b != '\n' {
			comment[i] = ' '
		}
	}
}

// unescapeV turns each \v of an E'...' string into v. It is a vertical tab only since PostgreSQL 16.
func unescapeV(literal []byte) {
	var plain []byte
	for i := 0; i < len(literal); i++ {
		if literal[i] == '\\' {
			i++
			if literal[i] != 'v' {
				plain = append(plain, '\\')
			}
		}
		plain = append(plain, literal[i])
	}
	copy(literal, append(plain, bytes.Repeat([]byte{' '}, len(literal)-len(plain))...))
}

// rename replaces the names in one node of a tree.
func rename(m protoreflect.Message, names *strings.Replacer) {
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if field.Kind() == protoreflect.StringKind && !field.IsList() {
			m.Set(field, protoreflect.ValueOfString(names.Replace(v.String())))
		}
		return true
	})
}

// inTermsOf makes an error in the edited text speak of the original.
func inTermsOf(original, edited string, names *strings.Replacer, err error) error {
	var refused *parser.Error
	if !errors.As(err, &refused) {
		return err
	}
	refused.Message = names.Replace(refused.Message)
	position := 0 // in characters, from 1
	for offset := range edited {
		position++
		if position == refused.Cursorpos {
			refused.Cursorpos = utf8.RuneCountInString(original[:offset]) + 1
			return err
		}
	}
	refused.Cursorpos = min(refused.Cursorpos, utf8.RuneCountInString(original)+1)
	return err
}
