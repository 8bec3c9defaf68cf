package pgcatalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/types"
)

// This file shows functions, procedures and triggers.

var languages = map[string]int{"internal": 12, "sql": 14, "plpgsql": 13999}

func pgLanguage(_ scope, add func(fields)) {
	for _, name := range slices.Sorted(maps.Keys(languages)) {
		add(fields{"oid": languages[name], "lanname": name, "lanowner": catalog.OwnerRole, "lanispl": name == "plpgsql", "lanpltrusted": name != "internal"})
	}
}

func (s scope) routines() []*catalog.Routine {
	return slices.DeleteFunc(catalog.All[*catalog.Routine](s.Snapshot), func(r *catalog.Routine) bool { return !s.holds(r.Parent) })
}

var volatilities = map[builtin.Volatility]string{builtin.Immutable: "i", builtin.Stable: "s", builtin.Volatile: "v"}

func builtInRow(p catalog.Procedure) fields {
	row := fields{"oid": p.ID, "proname": p.Name, "pronamespace": catalog.PgCatalog, "proowner": catalog.OwnerRole,
		"prokind": "f", "prolang": languages["internal"]}
	f := p.Func
	if f == nil {
		return row
	}
	var arguments []types.OID
	for _, t := range f.Args {
		arguments = append(arguments, t.OID)
	}
	maps.Copy(row, fields{"prokind": choose(f.Aggregate != nil, "a", choose(f.Window != nil, "w", "f")),
		"proargtypes": arguments, "pronargs": len(arguments), "prorettype": f.Result.OID, "proretset": f.Rows != nil,
		"provolatile": volatilities[f.Volatility], "proisstrict": !f.CalledOnNull, "proparallel": "u", "prosrc": p.Name})
	return row
}

// variadicType returns the type of each of the arguments that a routine takes any number of, or 0.
func (s scope) variadicType(r *catalog.Routine) types.OID {
	for _, p := range r.Params {
		if p.Mode == catalog.Variadic {
			return plan.ElementOf(s.TypeOf(p)).Declared()
		}
	}
	return 0
}

func pgProc(s scope, add func(fields)) {
	for _, p := range catalog.BuiltIns() {
		add(builtInRow(p))
	}
	for _, r := range s.routines() {
		var all []types.OID
		var modes, names, config []string
		defaults := 0
		for _, p := range r.Params {
			all = append(all, p.TypeOID)
			modes = append(modes, string(rune(p.Mode)))
			names = append(names, p.Name)
			defaults += choose(p.Default != "", 1, 0)
		}
		for _, setting := range r.Settings {
			config = append(config, setting[0]+"="+setting[1])
		}
		mixed := strings.Trim(strings.Join(modes, ""), "i") != ""
		add(fields{"oid": r.ID, "proname": r.Name, "pronamespace": r.Parent, "proowner": r.OwnerID(), "prolang": languages[r.Language],
			"prokind": choose(r.Procedure, "p", choose(r.Aggregate != nil, "a", "f")), "procost": 100.0, "prorows": choose(r.Set, 1000.0, 0), "proparallel": "u",
			"prosecdef": r.Definer, "proisstrict": r.Strict, "proretset": r.Set, "provolatile": string(rune(r.Volatility)),
			"pronargs": len(r.Inputs()), "pronargdefaults": defaults, "prorettype": r.Result, "proargtypes": r.Signature(),
			"proallargtypes": when(mixed, all), "proargmodes": when(mixed, modes), "proargnames": when(strings.Join(names, "") != "", names),
			"prosrc": r.Body, "proconfig": when(config != nil, config), "proacl": s.acl(r),
			"provariadic": s.variadicType(r)})
	}
}

// pgAggregate shows functions by their names, as text, since the built-in ones have no OIDs here.
func pgAggregate(s scope, add func(fields)) {
	name := func(f catalog.Support) string {
		if r := catalog.Get[*catalog.Routine](s.Snapshot, f.Routine); r != nil {
			return quote(s.schemaName(r.Parent)) + "." + quote(r.Name)
		}
		return cmp.Or(f.Name, "-")
	}
	for _, r := range s.routines() {
		if def := r.Aggregate; def != nil {
			f := fields{"aggfnoid": r.ID, "aggkind": "n", "aggtransfn": name(def.Step), "aggfinalfn": name(def.Final),
				"aggtranstype": def.State, "aggfinalmodify": "r", "aggmfinalmodify": "r"}
			if def.Initial != nil {
				f["agginitval"] = *def.Initial
			}
			add(f)
		}
	}
}

func informationParameters(s scope, add func(fields)) {
	for _, r := range shown(s, access.Execute, s.routines()) {
		for i, p := range r.Params {
			dataType, udt := s.namesOfType(p.TypeOID)
			f := fields{"ordinal_position": i + 1, "dtd_identifier": itoa(i + 1), "parameter_name": orNull(p.Name),
				"parameter_mode": choose(p.IsInput(), "IN", "") + choose(p.IsOutput(), "OUT", ""),
				"is_result":      "NO", "as_locator": "NO", "parameter_default": when(s.owns(r), orNull(p.Default)),
				"data_type": dataType}
			add(s.named(s.named(f, "udt", s.schemaOfType(p.TypeOID), udt), "specific", r.Parent, r.Name+"_"+itoa(r.ID)))
		}
	}
}

// namesOfType returns the standard's name for the type of a parameter or a result, and its own.
func (s scope) namesOfType(oid types.OID) (dataType any, udt string) {
	if table := s.table(oid); table != nil {
		return "USER-DEFINED", table.Name
	}
	described := fields{}
	describeType(described, s.Type(oid))
	return described["data_type"], s.Type(oid).Name
}

func informationRoutines(s scope, add func(fields)) {
	for _, r := range shown(s, access.Execute, s.routines()) {
		f := fields{"routine_type": choose(r.Procedure, "PROCEDURE", "FUNCTION"), "parameter_style": "GENERAL",
			"sql_data_access": "MODIFIES", "schema_level_routine": "YES", "max_dynamic_result_sets": 0,
			"as_locator": "NO", "is_udt_dependent": "NO",
			"routine_body": choose(r.Language == "sql", "SQL", "EXTERNAL"), "routine_definition": when(s.owns(r), r.Body), "external_language": strings.ToUpper(r.Language),
			"is_deterministic": yesNo(r.Volatility == catalog.Immutable), "security_type": choose(r.Definer, "DEFINER", "INVOKER")}
		if dataType, udt := s.namesOfType(r.Result); !r.Procedure {
			maps.Copy(f, fields{"data_type": dataType, "is_null_call": yesNo(r.Strict), "dtd_identifier": "0"})
			s.named(f, "type_udt", s.schemaOfType(r.Result), udt)
		}
		add(s.named(s.named(f, "routine", r.Parent, r.Name), "specific", r.Parent, r.Name+"_"+itoa(r.ID)))
	}
}

func init() {
	describe := func(name string, text func(scope, *catalog.Routine) any) {
		lookup("pg_get_"+name, types.Text, func(s scope, a args) any {
			if r := catalog.Get[*catalog.Routine](s.Snapshot, a.oid(0)); r != nil {
				return text(s, r)
			}
			return nil
		}, "oid")
	}
	describe("function_arguments", func(s scope, r *catalog.Routine) any { return s.parameters(r, true) })
	describe("function_identity_arguments", func(s scope, r *catalog.Routine) any { return s.parameters(r, false) })
	describe("function_result", func(s scope, r *catalog.Routine) any { return when(!r.Procedure, s.result(r)) })
	describe("function_sqlbody", func(s scope, r *catalog.Routine) any { return when(r.Atomic, s.atomicBody(r)) })
	describe("functiondef", func(s scope, r *catalog.Routine) any { return s.routineDefinition(r) })
	lookup("pg_function_is_visible", types.Bool, func(s scope, a args) any {
		r := catalog.Get[*catalog.Routine](s.Snapshot, a.oid(0))
		return r == nil || slices.Contains(s.FindRoutines("", r.Name), r)
	}, "oid")
	lookup("pg_get_triggerdef", types.Text, func(s scope, a args) any {
		if t, trigger := s.trigger(a.oid(0)); t != nil {
			return s.triggerDefinition(t, trigger, a.at(1).Bool())
		}
		return nil
	}, "oid", "oid bool")
}

func (s scope) parameter(p catalog.Param) string {
	return choose(p.Name == "", "", quote(p.Name)+" ") + s.typeName(p.TypeOID, -1, false)
}

func (s scope) parameters(r *catalog.Routine, withDefaults bool) string {
	words := map[catalog.Mode]string{catalog.In: choose(r.Procedure, "IN ", ""), catalog.Out: "OUT ", catalog.InOut: "INOUT ", catalog.Variadic: "VARIADIC "}
	var list []string
	for _, p := range r.Params {
		if word, ok := words[p.Mode]; ok && withDefaults && p.Default != "" {
			value := s.spelledAs(&catalog.Table{Meta: r.Meta}, p.Default, s.concreteType(p))
			list = append(list, word+s.parameter(p)+" DEFAULT "+value)
		} else if ok {
			list = append(list, word+s.parameter(p))
		}
	}
	return strings.Join(list, ", ")
}

func (s scope) result(r *catalog.Routine) string {
	var columns []string
	for _, p := range r.Params {
		if p.Mode == catalog.TableColumn {
			columns = append(columns, s.parameter(p))
		}
	}
	return choose(columns != nil, "TABLE("+strings.Join(columns, ", ")+")", choose(r.Set, "SETOF ", "")+s.typeName(r.Result, -1, false))
}

func (s scope) routineDefinition(r *catalog.Routine) string {
	kind := choose(r.Procedure, "procedure", "function")
	text := fmt.Sprintf("CREATE OR REPLACE %s %s.%s(%s)\n", strings.ToUpper(kind), quote(s.schemaName(r.Parent)), quote(r.Name), s.parameters(r, true))
	text += choose(r.Procedure, "", " RETURNS "+s.result(r)+"\n") + " LANGUAGE " + r.Language + "\n"
	traits := map[catalog.Volatility]string{catalog.Immutable: " IMMUTABLE", catalog.Stable: " STABLE"}[r.Volatility] +
		choose(r.Strict, " STRICT", "") + choose(r.Definer, " SECURITY DEFINER", "")
	text += traits + choose(traits == "", "", "\n")
	for _, setting := range r.Settings {
		values := setting[1:]
		if names, _ := catalog.SplitNames(setting[1], ','); setting[0] == "search_path" && names != nil {
			values = names
		}
		text += " SET " + setting[0] + " TO " + literals(values) + "\n"
	}
	if r.Atomic {
		return text + s.atomicBody(r) + "\n"
	}
	for strings.Contains(r.Body, "$"+kind) {
		kind += "x"
	}
	return text + "AS $" + kind + "$" + r.Body + "$" + kind + "$\n"
}

// atomicBody spells a body that was BEGIN ATOMIC or RETURN. In quotes, a dump would no longer tie it to its objects.
func (s scope) atomicBody(r *catalog.Routine) string {
	if !r.Atomic || r.Body == "" {
		return "BEGIN ATOMIC\nEND"
	}
	return "BEGIN ATOMIC\n " + s.spelledBody(r) + ";\nEND"
}

// spelledBody returns such a body as it must be written under this search path.
func (s scope) spelledBody(r *catalog.Routine) string {
	statements, err := routine.Respelled(plan.Respelling{From: s.Scope, To: s.Scope, ToShow: true}, r)
	if err != nil {
		return r.Body
	}
	texts := make([]string, len(statements))
	for i, n := range statements {
		if texts[i], err = parse.Text(n); err != nil {
			return r.Body
		}
	}
	return strings.Join(texts, "; ")
}

func literals(texts []string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = quoteLiteral(text)
	}
	return strings.Join(quoted, ", ")
}

// listedTrigger is a table's own trigger, or a partition's copy of one that it inherits.
type listedTrigger struct {
	*catalog.Trigger
	model catalog.ID // the parent's trigger or copy, or 0
}

// triggersOf returns a table's triggers in the order in which they fire.
func (s scope) triggersOf(t *catalog.Table) (all []listedTrigger) {
	if t.PartitionOf != 0 {
		for _, model := range s.triggersOf(s.table(t.PartitionOf)) {
			if model.Row {
				own := *model.Trigger
				own.ID = derivedOID(t.ID, len(all))
				all = append(all, listedTrigger{&own, model.ID})
			}
		}
	}
	for _, x := range t.Triggers {
		all = append(all, listedTrigger{Trigger: x})
	}
	slices.SortStableFunc(all, func(a, b listedTrigger) int { return strings.Compare(a.Name, b.Name) })
	return all
}

func (s scope) trigger(id catalog.ID) (*catalog.Table, *catalog.Trigger) {
	for _, t := range s.relations(catalog.Stored, catalog.View) {
		for _, x := range s.triggersOf(t) {
			if x.ID == id {
				return t, x.Trigger
			}
		}
	}
	return nil, nil
}

func pgTrigger(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Stored, catalog.View) {
		for _, x := range s.triggersOf(t) {
			kind := int(x.Events) | choose(x.Row, 1, 0) | choose(x.Instead, 64, choose(x.Before, 2, 0))
			add(fields{"oid": x.ID, "tgrelid": t.ID, "tgname": x.Name, "tgfoid": x.Routine, "tgtype": kind,
				"tgparentid": x.model, "tgoldtable": orNull(x.OldTable), "tgnewtable": orNull(x.NewTable),
				"tgenabled": choose(x.Disabled, "D", "O"), "tgconstraint": choose(x.Constraint, x.ID, 0), "tgdeferrable": x.Deferrable, "tginitdeferred": x.Deferred,
				"tgnargs": len(x.Args), "tgattr": x.Columns, "tgargs": strings.Join(append(slices.Clip(x.Args), ""), "\x00"), "tgqual": orNull(x.When)})
		}
	}
}

func informationTriggers(s scope, add func(fields)) {
	for _, t := range shown(s, writersPrivileges, s.relations(catalog.Stored, catalog.View)) {
		orders := map[string]int{}
		for _, x := range s.triggersOf(t) {
			for _, command := range (x.Events &^ catalog.OnTruncate).Commands() {
				group := fmt.Sprint(command, x.Row, x.Timing())
				orders[group]++
				add(s.named(fields{"event_manipulation": command, "event_object_catalog": s.databaseName(), "event_object_schema": s.schemaName(t.Parent),
					"event_object_table": t.Name, "action_statement": s.triggerAction(x.Trigger),
					"action_condition":           when(x.When != "" && s.owns(t), withBrackets(s.spelled(t, x.When))),
					"action_order":               orders[group],
					"action_reference_old_table": orNull(x.OldTable), "action_reference_new_table": orNull(x.NewTable),
					"action_orientation": choose(x.Row, "ROW", "STATEMENT"), "action_timing": x.Timing()}, "trigger", t.Parent, x.Name))
			}
		}
	}
}

func (s scope) triggerAction(x *catalog.Trigger) string {
	name, _ := s.NameOf(types.RegProc, x.Routine)
	return "EXECUTE FUNCTION " + name + "(" + literals(x.Args) + ")"
}

func (s scope) triggerDefinition(t *catalog.Table, x *catalog.Trigger, pretty bool) string {
	events := strings.Join(x.Events.Commands(), " OR ")
	if x.Columns != nil {
		list := columnList(t, x.Columns)
		events = strings.Replace(events, "UPDATE", "UPDATE OF "+list[1:len(list)-1], 1)
	}
	text := fmt.Sprintf("CREATE %sTRIGGER %s %s %s ON %s ", choose(x.Constraint, "CONSTRAINT ", ""), quote(x.Name),
		x.Timing(), events, choose(pretty, s.shortName(t), s.fullName(t)))
	if x.Constraint {
		text += choose(x.Deferrable, "", "NOT ") + "DEFERRABLE INITIALLY " + choose(x.Deferred, "DEFERRED ", "IMMEDIATE ")
	}
	if x.HasTransitions() {
		text += "REFERENCING " + choose(x.OldTable != "", "OLD TABLE AS "+quote(x.OldTable)+" ", "") +
			choose(x.NewTable != "", "NEW TABLE AS "+quote(x.NewTable)+" ", "")
	}
	text += "FOR EACH " + choose(x.Row, "ROW ", "STATEMENT ")
	if x.When != "" {
		text += "WHEN (" + choose(pretty, "", "(") + s.spelled(t, x.When) + choose(pretty, "", ")") + ") "
	}
	return text + s.triggerAction(x)
}

// concreteType returns a parameter's type, or nil if that is polymorphic.
func (s scope) concreteType(p catalog.Param) *types.Type {
	if t := s.TypeOf(p); !t.IsPolymorphic() {
		return t
	}
	return nil
}
