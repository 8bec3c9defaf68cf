package lint

import (
	"go/ast"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// This file keeps the largest types from growing, and a session's state with its owners.

// declarations is what one package declares, without its tests.
type declarations struct {
	files   map[string]*ast.File // by their names
	types   map[string]ast.Expr
	methods map[string]int // by the names of their types
}

func declarationsOf(t *testing.T, folder string) declarations {
	d := declarations{map[string]*ast.File{}, map[string]ast.Expr{}, map[string]int{}}
	eachFile(t, func(_, path string, file *ast.File) {
		if filepath.Dir(path) != folder {
			return
		}
		d.files[filepath.Base(path)] = file
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.TypeSpec:
				d.types[n.Name.Name] = n.Type
			case *ast.FuncDecl:
				if n.Recv != nil {
					d.methods[strings.TrimPrefix(types.ExprString(n.Recv.List[0].Type), "*")]++
				}
				return false
			}
			return true
		})
	})
	return d
}

// fields returns the type of each field of a struct, by the field's name. The fields of an embedded struct count too.
func (d declarations) fields(name string) map[string]string {
	fields := map[string]string{}
	for _, field := range d.types[name].(*ast.StructType).Fields.List {
		kind := types.ExprString(field.Type)
		for _, name := range field.Names {
			fields[name.Name] = kind
		}
		if _, isOurs := d.types[kind].(*ast.StructType); isOurs && field.Names == nil {
			fields[kind] = kind
			for inner, innerKind := range d.fields(kind) {
				fields[inner] = innerKind
			}
		}
	}
	return fields
}

// checkLimit fails if a count is above its limit. Nobody should raise one; whoever shrinks a type may lower it.
func checkLimit(t *testing.T, what string, count, limit int, remedy string) {
	t.Helper()
	if count > limit {
		t.Errorf("there are %d %s, and the limit is %d. %s", count, what, limit, remedy)
	}
}

func TestSessionDoesNotGrow(t *testing.T) {
	d := declarationsOf(t, "sql/session")
	checkLimit(t, "methods of Session", d.methods["Session"], 178,
		"Give the method to the owner whose state it uses, or make it a function. The package comment lists the owners.")
	checkLimit(t, "fields of Session", len(d.fields("Session")), 34,
		"Put the state in the owner that changes it, or in type transaction if it ends with the transaction. "+
			"The package comment lists the owners.")
}

// countMethods returns how many methods an interface has, with those that it embeds.
func (d declarations) countMethods(name string) (count int) {
	for _, entry := range d.types[name].(*ast.InterfaceType).Methods.List {
		if entry.Names == nil {
			count += d.countMethods(types.ExprString(entry.Type))
		} else {
			count++
		}
	}
	return count
}

func TestTransactionsInterfacesDoNotGrow(t *testing.T) {
	d := declarationsOf(t, "kv")
	checkLimit(t, "methods of kv.Txn", d.countMethods("Txn"), 10,
		"It has only what a transfer needs, and fits on a screen. The rest is in the other parts of kv.FullTxn.")
	checkLimit(t, "methods of kv.FullTxn", d.countMethods("FullTxn"), 57,
		"Each must be written for kv/txn and kv/memkv, and be right under every wrapper. State that holds for a whole "+
			"transaction belongs in kv.Options, and that of one operation in kv.Op or kv.Query.")
}

// owners are the fields of Session that own a part of its state. Each has the files whose names begin with its own.
var owners = strings.Fields(`auditor batch draws loader login memory notifier portals presence replication routines
	runner schema upkeep`)

// private is what others may not even read.
var private = []string{"runner.attempt", "presence.mu", "presence.activity"}

// constructors make a session, and so give its owners their first state.
var constructors = strings.Fields("NewSession newSession internalSession sessionFor twin resumeFrom")

func TestOnlyItsOwnerChangesASessionsState(t *testing.T) {
	d := declarationsOf(t, "sql/session")
	var owned []string // as in "login.definer"
	session := d.fields("Session")
	for _, owner := range owners {
		for field := range d.fields(session[owner]) {
			owned = append(owned, owner+"."+field)
		}
	}
	for name, file := range d.files {
		ast.Inspect(file, func(n ast.Node) bool {
			var changed []ast.Expr
			forbidden := owned
			switch n := n.(type) {
			case *ast.AssignStmt:
				changed = n.Lhs
			case *ast.IncDecStmt:
				changed = []ast.Expr{n.X}
			case *ast.FuncDecl:
				return !slices.Contains(constructors, n.Name.Name)
			case *ast.SelectorExpr:
				changed, forbidden = []ast.Expr{n}, private
			}
			for _, target := range changed {
				for _, state := range forbidden {
					owner, _, _ := strings.Cut(state, ".")
					if !strings.HasPrefix(name, owner) && selects(target, state) {
						t.Errorf("%s reaches into %s; give %s a method for that, in one of its files",
							positions.Position(target.Pos()), state, owner)
						return false
					}
				}
			}
			return true
		})
	}
}

// selects reports whether an expression is of the form x.owner.field, or is a part of that.
func selects(expression ast.Expr, state string) bool {
	switch e := expression.(type) {
	case *ast.IndexExpr:
		return selects(e.X, state)
	case *ast.SelectorExpr:
		owner, ok := e.X.(*ast.SelectorExpr)
		return ok && owner.Sel.Name+"."+e.Sel.Name == state || selects(e.X, state)
	}
	return false
}
