package parse

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"regionfast/internal/sql/sqlerr"
)

// Text turns a statement back into SQL that parses to the same tree.
//
// The library's own way back drops brackets that matter: (a OR b) IS NULL comes out as a OR b IS NULL. So
// its text is parsed again, and if that gives another tree, every operand is put in brackets.
func Text(statement *pg.Node) (string, error) {
	if text, ok := faithfulText(statement, statement); ok {
		return text, nil
	}
	inBrackets := bracketed(statement)
	if text, ok := faithfulText(inBrackets, statement); ok {
		return text, nil
	} else if height(inBrackets) > maxHeightForText {
		return "", tooDeep()
	}
	return "", sqlerr.Unsupported("keeping a definition that is written in this way")
}

// ExprText is Text for an expression.
func ExprText(n *pg.Node) (string, error) {
	text, err := Text(selecting(n))
	return strings.TrimPrefix(text, "SELECT "), err
}

// BracketedText is ExprText with each operation in brackets, as PostgreSQL shows a definition.
func BracketedText(n *pg.Node) (string, error) {
	copied := proto.CloneOf(n)
	var operations []*pg.Node
	Each(copied, func(n *pg.Node) {
		isOperator := n.GetAExpr() != nil && n.GetAExpr().Kind != pg.A_Expr_Kind_AEXPR_NULLIF
		isOperator = isOperator || isOperatorCall(n.GetFuncCall()) || n.GetCollateClause() != nil
		if isOperator || n.GetBoolExpr() != nil || n.GetNullTest() != nil || n.GetBooleanTest() != nil {
			operations = append(operations, n)
		}
	})
	bracket(operations)
	if text, ok := faithfulText(selecting(copied), selecting(n)); ok {
		return strings.TrimPrefix(text, "SELECT "), nil
	}
	return ExprText(n)
}

func selecting(n *pg.Node) *pg.Node {
	query := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(n, 0)}}
	query.Op = pg.SetOperation_SETOP_NONE
	query.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
}

// brackets names a function whose calls stand for brackets, of which a tree has none. No real name is so long.
var brackets = strings.Repeat("brackets_", 8)

// maxHeightForText bounds the messages inside each other that the library is given to write out. Its C code takes
// about 1 KiB of stack for each, far more than to parse them, and a thread may have only 2 MiB: see maxDepth.
const maxHeightForText = 1500

func height(tree proto.Message) (levels int) {
	eachChild(tree, func(child proto.Message) { levels = max(levels, height(child)) })
	return levels + 1
}

func faithfulText(n, meant *pg.Node) (string, bool) {
	if height(n) > maxHeightForText {
		return "", false
	}
	tree, _ := pg.Parse("") // for its version
	tree.Stmts = []*pg.RawStmt{{Stmt: n}}
	text, err := pg.Deparse(tree)
	if err != nil {
		return "", false
	}
	if n != meant {
		text = strings.ReplaceAll(text, brackets+"(", "(")
	}
	again, err := Statements(text)
	return text, err == nil && len(again) == 1 && Same(again[0].Node, meant)
}

// bracketed returns a copy in which each operation that is a part of an expression is in brackets.
func bracketed(statement *pg.Node) *pg.Node {
	statement = proto.CloneOf(statement)
	var operands []*pg.Node
	Each(statement, func(n *pg.Node) {
		if whole := n.GetAIndirection().GetArg(); whole != nil && whole.GetColumnRef() == nil {
			operands = append(operands, whole)
		}
		switch part := n.Node.(type) {
		case *pg.Node_TypeCast: // or else 't'::boolean comes out as true
			if part.TypeCast.Arg.GetAConst() != nil {
				operands = append(operands, part.TypeCast.Arg)
			}
			return
		case *pg.Node_AExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_CollateClause, *pg.Node_CaseExpr, *pg.Node_AIndirection:
		default:
			if n.GetSubLink().GetTestexpr() == nil && !isOperatorCall(n.GetFuncCall()) {
				return
			}
		}
		operands = append(operands, n)
	})
	bracket(operands)
	return statement
}

func bracket(parts []*pg.Node) {
	for _, n := range parts {
		n.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(brackets)}, []*pg.Node{{Node: n.Node}}, 0).Node
	}
}

// isOperatorCall reports whether a call is one of those that are written like an operator.
func isOperatorCall(call *pg.FuncCall) bool {
	if call.GetFuncformat() != pg.CoercionForm_COERCE_SQL_SYNTAX {
		return false
	}
	name := call.Funcname[len(call.Funcname)-1].GetString_().GetSval()
	return name == "timezone" || name == "overlaps" || name == "is_normalized"
}

// Same reports whether two trees differ in nothing but where they stand in their texts.
func Same(a, b *pg.Node) bool { return proto.Equal(placeless(a), placeless(b)) }

func placeless(n *pg.Node) *pg.Node {
	n = proto.CloneOf(n)
	Each(n, func(part proto.Message) {
		m := part.ProtoReflect()
		if location := m.Descriptor().Fields().ByName("location"); location != nil {
			m.Clear(location)
		}
	})
	return n
}

// Each visits the parts of a tree that are of one type, outer ones first and always in the same order.
func Each[T proto.Message](tree proto.Message, visit func(T)) {
	if part, ok := tree.(T); ok {
		visit(part)
	}
	eachChild(tree, func(child proto.Message) { Each(child, visit) })
}

func eachChild(tree proto.Message, visit func(proto.Message)) {
	m := tree.ProtoReflect()
	into := func(field protoreflect.FieldDescriptor) {
		switch {
		case field == nil || field.Message() == nil || !m.Has(field):
		case field.IsList():
			for list, i := m.Get(field).List(), 0; i < list.Len(); i++ {
				visit(list.Get(i).Message().Interface())
			}
		default:
			visit(m.Get(field).Message().Interface())
		}
	}
	if _, ok := tree.(*pg.Node); ok { // of whose hundreds of fields one is set
		into(m.WhichOneof(m.Descriptor().Oneofs().Get(0)))
		return
	}
	for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		into(fields.Get(i))
	}
}
