package builtin

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"regionfast/internal/sql/types"
)

func words(s string) []string { return strings.Split(s, "|") }

// samples are everyday values and those at the edges, by type.
var samples = map[string][]string{
	"bool":    words("t|f|yes| off "),
	"int2":    words("0|1|-1|2|7|-13|100|32767|-32768"),
	"int4":    words("0|1|1|-1|2|2|3|4|5|-2|-3|7|10|12|31|65|233|2024|-45|100000|2147483647|-2147483648"),
	"int8":    words("0|1|-1|2|3|-7|20|1000|4294967296|123456789012|9223372036854775807|-9223372036854775808"),
	"oid":     words("0|23|4294967295"),
	"numeric": words("0|0.00|1|-1|2|0.5|-0.5|1.5|2.5|-2.50|3|10|0.1|0.95|1.0001|12.345|-99.99|100.00|1234.5678|9999|10000|0.000012|1e-20|e-308|123456789.123456789|1e25|-98765432109876543210.5|NaN|Infinity|-Infinity"),
	"float4":  words("0|-0|1|-1|0.1|2.5|-3.5|123456|1234567|1e-5|3e38|1e-38|NaN|Infinity|-Infinity"),
	"float8":  words("0|-0|1|-1|2|0.1|0.5|1.5|2.5|-3.5|3|30.25|1000|0.0001|1e-5|1234.5678|1700000000.123|123456789012345|1e15|1e308|1e-308|NaN|Infinity|-Infinity"),
	"text":    words(`|a|b|ab|abc|abcabc|Hello, World| pad  |a,b,,c|,|héllo wörld|ÉA|日本語|it's|back\slash|"q"|NULL|12|-3.50|x_y%z|select|foo bar-baz|aaa`),
	"varchar": words("|a|abc |héllo|12"),
	"bpchar":  words("|a|a  |abc|é "),
	"name":    words("|a|abc|pg_class"),
	"char":    words("|a|r|Z"),
	"bytea":   words(`|a|abc|\x00ff10|\x00|a\\b\001|\xc3a9`),
	"uuid":    words("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{A0EEBC999C0B4EF8BB6D6BB9BD380A12}|00000000-0000-0000-0000-000000000000"),
	"inet":    words("10.0.0.1|10.0.0.1/8|10.1/16|10.1.2.3/32|0.0.0.0/0|192.168.1.5/24|::1|2001:db8::/32|2001:DB8:0:0:1::5/64|::ffff:1.2.3.4"),
	"date":    words("2024-01-31|2024-02-29|2023-12-31|2000-01-01|1999-01-08|2021-01-03|2024-03-10|1969-07-20|0001-01-01|0044-03-15 BC|January 8, 1999|1/8/99|20240708|08-Jan-1999|12345-06-07|infinity|-infinity"),
	"time":    words("00:00|04:05:06|12:00:00.5|23:59:59.999999|24:00|4:05 PM|040506|04:05:06-08"),
	"timestamp": words("2024-01-31 10:20:30|2024-02-29T23:59:59.999999|2024-03-10 02:30|2024-11-03 01:30|2000-01-01|1999-12-31 12:00:00.25|2021-01-03 00:00:01|" +
		"1969-07-20 20:17:40|1800-05-06 07:08:09|0044-03-15 12:00 BC|Jan 8 1999 4:05 PM|epoch|infinity|-infinity"),
	"timestamptz": words("2024-01-31 10:20:30+00|2024-07-04T12:00:00.123456Z|2024-03-10 02:30|2024-03-09 12:00|2024-11-03 01:30-04|2024-11-03 01:30|2000-01-01 00:00+05:30|" +
		"2023-06-15 08:00 Europe/Berlin|1999-01-08 04:05:06 PST|Fri, 08 Jan 1999 04:05:06 GMT|20240102T030405-0800|1800-05-06 07:08:09+00|2100-07-01 00:00 UTC|0044-03-15 12:00+00 BC|infinity|-infinity"),
	"interval": words("0|1 day|-1 day|1 mon|1 year 2 months 3 days 04:05:06.789|-1 mon +2 days -03:00|90 minutes|36 hours|45 days|1.5 weeks|2.25 mons|1-2|3 4:05:06|" +
		"@ 2 hours 30 secs ago|P1Y2M3DT4H5M6.5S|PT15M|0.000001 s|250 ms|-00:00:01.5|100 years|30 days"),
	"json": jsonSamples, "jsonb": jsonSamples,
	"mood": words("sad|so so|happy"),
}

var jsonSamples = words(`null|true|1|1.50|-2e3|"a"|"é\n\u00e9\ud83d\ude00"|[]|{}|[1, 2,3]|["a","b",null]|[[1,2],{"a":[]}]|{"a":1}| {"b":2, "a":{"b":[1,{"c":null}]}, "b":"x"} |` +
	`{"abc":null,"a":"t","1":[true]}|{"a":{"b":[1]}}|[1]|{"a":1.0,"b":2}`)

var (
	unitNames = words("year|quarter|month|week|day|hour|minute|second|milliseconds|microseconds|decade|century|millennium|epoch|dow|isodow|doy|isoyear|julian|timezone|timezone_hour|YEAR|fortnight")
	zoneNames = words("UTC|Europe/London|asia/kolkata|PST|CET|UTC+3|+02|-05:30|Australia/Sydney|Nowhere/Land")
	regexps   = words(`a|^a|c$|b+|(a)(b)?|[a-c]+|\d+|\s+|\w+|(.)\.(\d)|l*|,|^$||[^,]*|a.*?c|(?i)hello|[[:upper:]]|\mw|o\y|(|a{2}|.`)
	likes     = words(`%|a%|%c|%b%|a_c|_|___|%\%%|x\_y%|%l_o%|H%o%d|日_語|%a%a%||abc|A%`)
	pictures  = words(`YYYY-MM-DD|YYYY-MM-DD HH24:MI:SS|YYYY-MM-DD"T"HH24:MI:SS.US|DD Mon YYYY|FMDay, FMMonth FMDDth|HH12:MI AM|Day DY dy MONTH mon|IYYY-IW-ID|YYYYMMDD|MM/DD/YY|` +
		`Q W WW DDD D J CC|HH24:MI:SS.MS TZ|TZH:TZM OF|Y,YYY BC RM|SSSS FF2|FMHH24:FMMI`)
	numberPictures = words("999|9999.99|0000|FM999.99|FM9990.00|999,999.99|FM999G999G990D00|S999.9|999.9S|999MI|FM999MI|999PR|SG999|PL999|L999.99|.99|0.999|FM0.099|999th|$9,999.00|9 9 9|FM9999999999.90")
	keys           = words("a|b|abc|1|0|-1|c")
	paths          = words("{}|{a}|{a,b}|{a,b,0}|{a,b,-1,c}|{0}|{1,a}|{5}|{-9}|{z}|{a,z}|{b,NULL}")
)

// vocabularies say what a text argument means, by function and position.
var vocabularies = map[string][][]string{
	"extract": {unitNames}, "date_part": {unitNames}, "date_trunc": {unitNames, nil, zoneNames}, "timezone": {zoneNames}, "make_timestamptz": {6: zoneNames},
	"~~": {1: likes}, "!~~": {1: likes}, "~~*": {1: likes}, "!~~*": {1: likes}, "like_escape": {likes, words(`|_|\|ab`)},
	"~": {1: regexps}, "!~": {1: regexps}, "~*": {1: regexps}, "!~*": {1: regexps}, "regexp_": {1: regexps, 2: words("|g|i|gi|n")},
	"regexp_replace":    {1: regexps, 2: words(`|X|<\1>|\&\&|\\|\q`), 3: words("|g|gi")},
	"substring":         {1: append(words(`%#"b_#"%|a%|_#"%#"_`), regexps[:8]...), 2: words("#")},
	"similar_to_escape": {words(`%(b|d)%|a_c|[a-c]+.|#%`), words("#||xy")},
	"encode":            {1: words("hex|base64|escape|rot13")}, "decode": {words(`00ff|YWJj|YQ==|a\\b\001|xyz|`), words("hex|base64|escape")},
	"normalize":     {words("a\u0301|\u00e1|\ufb01|\u212b"), words("NFC|nfd|NFKC|NFKD|NFX")},
	"is_normalized": {words("a\u0301|\u00e1|\ufb01|\u212b"), words("NFC|nfd|NFKC|NFKD|NFX")},
	"unistr":        {words(`d\0061t\+000061|\u0441\U0001F600|\d83d\de00|\d83d|\de00\d83d|a\\b|\|\12|\0000|\+110000|é`)},
	"parse_ident":   {words(`a.B| "A b"."c""d" . É |f(int)|a.|.a|""|"a|1a|a$1.b c|`)},
	"jsonb_set_lax": {4: words("use_json_null|delete_key|return_target|raise_exception|other")},
	"like":          {1: likes}, "notlike": {1: likes},
	"convert_from": {1: words("UTF8")}, "convert_to": {1: words("utf-8")},
	"format":    {words("%s|%I = %L|%2$s %1$s %s|[%5s] [%-5s]|100%%|%|%d|%0$s")},
	"to_number": {words("12|-12.5|1,234.56|12.345"), words("S9,999.99|S9G999D99")},
	"->":        {1: keys}, "->>": {1: keys}, "?": {1: keys}, "-": {1: keys}, "jsonb_extract_path": {1: keys, 2: keys}, "json_extract_path": {1: keys, 2: keys},
}

// readable pairs texts with the pictures that to_date and to_timestamp read them by.
var readable = [][2]string{
	{"2024-02-29", "YYYY-MM-DD"}, {"2023-02-29", "YYYY-MM-DD"}, {"05 Dec 2000", "DD Mon YYYY"}, {"20240131", "YYYYMMDD"}, {"1/8/99", "MM/DD/YY"},
	{"2024-03-10 14:05:06.25", "YYYY-MM-DD HH24:MI:SS.MS"}, {"2024-01-02T03:04:05", `YYYY-MM-DD"T"HH24:MI:SS`}, {"2024 12:30 am", "YYYY HH:MI AM"},
	{"2024-01-02 03:04 -08:30", "YYYY-MM-DD HH24:MI TZH:TZM"}, {"2006-42-4", "IYYY-IW-ID"}, {"2024 060", "YYYY DDD"}, {"march  5, 2021", "Month DD, YYYY"},
	{"2024/01", "YYYY-MM-DD"}, {"x", "YYYY"}, {"2024 15", "YYYY HH"}, {"44-03-15 BC", "YYYY-MM-DD BC"},
}

// departures match the questions that we know we answer otherwise.
var departures = regexp.MustCompile(strings.Join([]string{
	// PostgreSQL 15 overflows silently, and we give an error.
	`^age\(.*infinity`, `^make_interval.*(e308|e15|123456789012345)`,
	// Of two faults, we report the other.
	`^make_timestamptz.*Nowhere`, `timezone.*infinity`,
	// We refuse to compare arrays of json when planning, and PostgreSQL when it meets two elements.
	`^(array_(position|re)|m(in|ax)\(|[^a-z"]|NULL).*::json\b.*::json\b`, `json\[\] [<=>@&]|[<=>@&] \S*'?.*json\[\]`, `^array_(position|re).*json\b`,
	// It depends on types or overloads that we lack.
	`::inet [-+&|~] |[-+&|~] \S*::inet`, `^bit_count\(NULL\)`,
	`^(trunc|"overlaps"|unnest)\(.*NULL[,)]`, `^timezone.*::time\)`, `^regexp_replace.*::int[24]\)`,
	// We refuse an anchor after a start position, and some flags.
	`^regexp_(count|substr|instr|replace).*(\^|\\[my]).*::int4`, `^regexp_(count|substr|instr|replace).*::int4.*::text`,
	// PostgreSQL 15 overflows silently, and we give the right bucket.
	`^width_bucket.*e308`,
	// We take an unknown argument for text, and the test has no catalog.
	`^pg_typeof\((NULL\)|.*mood)`,
	// A power with thousands of digits is an overflow.
	`(\^|^pow.*,) '(1234.5678|9999|10000)'::numeric`,
	// Accidents of PostgreSQL's own.
	`^to_char\('(-?Infinity|NaN|1234567?|123456789012345|1e15|3e38)'::float`, `^width_bucket.*(e-1\d|e-20|e-308|98765432109876543210|e25)`, `日本語.*upper`,
}, "|"))

// unrepeatable functions have no one right answer, or are not among PostgreSQL's own.
var unrepeatable = words("now|transaction_timestamp|statement_timestamp|clock_timestamp|timeofday|pg_get_keywords|random|gen_random_uuid|uuid_generate_v4|uuidv4|uuidv7|uuid_extract_version|uuid_extract_timestamp|gen_random_bytes|digest|hmac|jsonb_set_member")

var (
	scalarNames = slices.Sorted(maps.Keys(samples))
	modified    = words("numeric(5,2)|numeric(3)|numeric(4,-2)|numeric(2,4)|varchar(2)|char(3)|timestamp(0)|timestamptz(3)|time(1)|interval(1)|interval day|" +
		"interval year|interval hour to minute|interval day to second(0)|varchar(2)[]|numeric(3,1)[]")
)

// generator makes questions from the declarations, so that a new function is tested without more ado.
type generator struct{ *rand.Rand }

func (g generator) pick(from []string) string { return from[g.IntN(len(from))] }

func (g generator) anyType() string {
	if g.IntN(6) == 0 {
		return g.pick(scalarNames) + "[]"
	}
	return g.pick(scalarNames)
}

func sqlName(name string) string {
	if strings.TrimSuffix(name, "[]") == "char" {
		return `"char"` + name[4:]
	}
	return name
}

// text returns the text of a value of a type.
func (g generator) text(name string) string {
	elem, isArray := strings.CutSuffix(name, "[]")
	switch {
	case isArray:
		elements := make([]string, g.IntN(5))
		for i := range elements {
			if elements[i] = "NULL"; g.IntN(8) > 0 {
				elements[i] = `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(g.text(elem)) + `"`
			}
		}
		bounds := ""
		if len(elements) > 0 && g.IntN(8) == 0 {
			bounds = fmt.Sprintf("[0:%d]=", len(elements)-1)
		}
		return bounds + "{" + strings.Join(elements, ", ") + "}"
	case name == "numeric" && g.IntN(3) == 0:
		return fmt.Sprintf("%de%d", g.Int64N(1<<g.IntN(60))-g.Int64N(1000), g.IntN(16)-14)
	case name == "float8" && g.IntN(4) == 0:
		return fmt.Sprint(g.NormFloat64() * 100)
	case strings.HasPrefix(name, "timestamp") && g.IntN(3) == 0:
		return fmt.Sprintf("%d-%d-%d %d:%d:%.3f", 1990+g.IntN(50), 1+g.IntN(12), 1+g.IntN(28), g.IntN(24), g.IntN(60), 59*g.Float64())
	}
	return g.pick(samples[name])
}

func typedLiteral(text, name string) string { return QuoteLiteral(text) + "::" + sqlName(name) }

func (g generator) value(name string) string {
	switch {
	case name == "record":
		return "ROW(" + g.value(g.anyType()) + ", " + g.value("text") + ")"
	case g.IntN(25) == 0:
		return "NULL::" + sqlName(name)
	}
	return typedLiteral(g.text(name), name)
}

// argument returns a value for a parameter. elem is what the polymorphic types stand for.
func (g generator) argument(f *Func, i int, elem string) string {
	vocabulary := vocabularies[f.Name]
	if vocabulary == nil && strings.HasPrefix(f.Name, "regexp_") {
		vocabulary = vocabularies["regexp_"]
	}
	switch t := f.param(i); {
	case f.Name == "to_char" && i == 1 && f.Args[0].Category == types.CategoryNumeric:
		return typedLiteral(g.pick(numberPictures), "text")
	case f.Name == "to_char" && i == 1:
		return typedLiteral(g.pick(pictures), "text")
	case t.Category == types.CategoryString && i < len(vocabulary) && vocabulary[i] != nil:
		return typedLiteral(g.pick(vocabulary[i]), t.Name)
	case t == textArray.Type && i > 0 && f.Args[0].Category == types.CategoryOther:
		return typedLiteral(g.pick(paths), "text[]")
	case t == types.Int4 && slices.Contains(words("repeat|lpad|rpad|round|trunc|make_interval"), f.Name):
		return fmt.Sprint(g.IntN(12) - 3)
	case f.Name == "array_fill" && i == 1:
		return g.pick(words("'{3}'|'{0}'|'{}'|'{NULL}'|'{-1}'")) + "::int4[]"
	case t == types.Xid:
		return g.value("oid") + "::text::xid"
	case t == types.Any:
		return g.value(g.anyType())
	case t == types.AnyEnum:
		return g.value("mood")
	case t == types.AnyArray || t == types.AnyCompatibleArray:
		return g.value(elem + "[]")
	case t.Kind == types.KindNull:
		return g.value(elem)
	case t.Elem != nil:
		return g.value(t.Elem.Name + "[]")
	default:
		return g.value(t.Name)
	}
}

func isOperator(name string) bool { return name[0] < 'a' || name[0] > 'z' }

func callText(name string, args []string) string {
	switch {
	case !isOperator(name):
		return QuoteIdentifier(name) + "(" + strings.Join(args, ", ") + ")"
	case len(args) == 1:
		return name + " " + args[0]
	}
	return args[0] + " " + name + " " + args[1]
}

// call returns a call of an overload, or "" if there is no telling its answer. With astray, one argument
// is unknown or of another type, which puts overload resolution to the test.
func (g generator) call(f *Func, astray bool) string {
	if f.Window != nil || slices.Contains(unrepeatable, f.Name) || strings.Contains(f.Name, "_populate_") || f.Name == "age" && len(f.Args) == 1 || len(f.Args) == 0 && f.Aggregate != nil {
		return ""
	}
	elem, args := g.pick(scalarNames), make([]string, len(f.Args))
	if f.Variadic {
		args = make([]string, len(args)+g.IntN(3))
	}
	for i := range args {
		if args[i] = g.argument(f, i, elem); f.Args[0] == types.Record && isOperator(f.Name) {
			args[i] = "coalesce(ROW(" + g.value("int2") + ", " + g.value("bool") + "))" // not a comparison of rows
		}
	}
	if (f.Name == "to_date" || f.Name == "to_timestamp") && len(args) == 2 {
		pair := readable[g.IntN(len(readable))]
		args = []string{QuoteLiteral(pair[0]), QuoteLiteral(pair[1])}
	}
	if astray && len(args) > 0 {
		i := g.IntN(len(args))
		if args[i] = "NULL"; g.IntN(3) > 0 {
			args[i] += "::" + sqlName(g.anyType())
		}
	}
	if f.Aggregate == nil {
		return callText(f.Name, args)
	}
	if t := f.Args[0]; t == types.AnyEnum {
		elem = "mood"
	} else if t.Kind != types.KindNull && !astray && !f.WithinGroup {
		elem = t.Name
	}
	if f.WithinGroup {
		fraction := []string{g.pick(words("0|0.25|0.5|0.9|1|NULL::float8"))}[:len(args)-1]
		if f.Args[0].Elem != nil {
			fraction[0] = typedLiteral(g.pick(words("{}|{0.5}|{1,NULL,0.3}")), "float8[]")
		}
		if t := f.param(len(args)); t.Kind != types.KindNull {
			elem = t.Name
		} else if elem == "json" {
			elem = "jsonb"
		}
		return callText(f.Name, fraction) + " WITHIN GROUP (ORDER BY x) FROM unnest(" + g.value(elem+"[]") + ") x"
	}
	args[0] = "x"
	return callText(f.Name, args) + " FROM unnest(" + g.value(elem+"[]") + ") x"
}

// conversion returns a question about casts, common types or the binary format.
func (g generator) conversion() string {
	from := g.anyType()
	switch g.IntN(5) {
	case 0:
		if !strings.HasPrefix(from, "mood") { // whose OID varies
			return inBinary + g.value(from)
		}
		return g.value(from)
	case 1:
		to := g.pick(modified)
		name := to[:strings.IndexAny(to, "( ")] + to[len(strings.TrimSuffix(to, "[]")):]
		return g.value(strings.Replace(" "+name, " char", " bpchar", 1)[1:]) + "::" + to
	case 2:
		return "coalesce(" + typedLiteral(g.text(from), from) + ", NULL::" + sqlName(g.anyType()) + ")"
	}
	return g.value(from) + "::" + sqlName(g.anyType())
}

// misspelt begins a question that we may refuse with any code, although PostgreSQL makes something of it.
// It reads '3- hours' as three years. What we must not do is give another value.
const misspelt = "/* misspelt */ "

// misspelling returns a literal with one character dropped, doubled or changed.
func (g generator) misspelling() string {
	name := g.anyType()
	runes := []rune(g.text(name) + " ")
	i := g.IntN(len(runes))
	stray := []rune(g.pick([]string{"", string(runes[i:i+1]) + string(runes[i:i+1]), g.pick(words(`0|1|9|-|+|.|:| |x|e|"|,|{|\`))}))
	return misspelt + typedLiteral(string(slices.Replace(runes, i, i+1, stray...)), name)
}

// round returns questions that cover every overload once.
func (g generator) round() (questions []string) {
	for _, name := range slices.Sorted(maps.Keys(declared)) {
		overloads := slices.SortedFunc(slices.Values(declared[name]), func(a, b *Func) int { return strings.Compare(fmt.Sprint(a.Args), fmt.Sprint(b.Args)) })
		for _, f := range overloads {
			questions = append(questions, g.call(f, false))
			if g.IntN(4) == 0 {
				questions = append(questions, g.call(f, true))
			}
		}
	}
	for range 100 {
		questions = append(questions, g.conversion(), g.conversion(), g.misspelling())
	}
	return slices.DeleteFunc(questions, func(q string) bool { return q == "" || departures.MatchString(q) })
}
