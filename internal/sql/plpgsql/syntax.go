// Package plpgsql parses the bodies of functions, procedures and DO blocks.
//
// It knows the statements that steer: blocks, IF, loops, RAISE and so on. Whatever lies between their keywords is
// SQL, which it hands to package parse whole, so an expression is just a SELECT without its first word:
//
//	IF NEW.amount <= 0 THEN ...    ->    Case{Branches: {When: "SELECT NEW.amount <= 0", ...}}
//
// Variables are numbered here, and each Query knows those that it can see. Their types are not known until they
// run, which is package routine's job.
package plpgsql

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/sqlerr"
)

// Program is a parsed body. It is immutable.
type Program struct {
	Body *Block
	// Variables and Queries count what Variable.Index and Query.Index number. The first variables are those given to Parse.
	Variables, Queries int
	Conflict           Conflict
	Returns            []*Return
}

// Conflict says what a name means that both a variable and a column have.
type Conflict string

// The choices of #variable_conflict.
const (
	Ambiguous   Conflict = "error"
	UseColumn   Conflict = "use_column"
	UseVariable Conflict = "use_variable"
)

// Variable is a name for a value. An alias is a second Variable with the same Index.
type Variable struct {
	Name, Label string // the label is that of its block
	Index       int
	Constant    bool
	NotNull     bool
	Bound       *BoundCursor // if it was declared as a cursor with a query
	Earlier     *Variable    // the one that came into sight before it
}

// Query is an SQL statement.
type Query struct {
	Node  *pg.Node
	Index int
	Sees  *Variable // the latest
	// Selects says that it has a subquery or a FROM. As an expression, it then counts as a statement for ROW_COUNT.
	Selects bool
}

// Target is what is assigned to: a variable, or a field or an element of it.
type Target struct {
	*Variable
	Field     string
	Subscript *Query
}

// Source is a query that is written out, or else one whose text is computed.
type Source struct {
	Query *Query
	Text  *Query
	Using []*Query
}

// Statement is one of the types below.
type Statement any

// Block is DECLARE, BEGIN, EXCEPTION and END.
type Block struct {
	Label        string
	Declarations []Declaration
	Body         []Statement
	Handlers     []Handler
	State, Text  *Variable // SQLSTATE and SQLERRM, if it has handlers
}

// Declaration gives a variable the type that is named, or else that of another variable.
type Declaration struct {
	*Variable
	Type  *pg.TypeName
	Like  *Target
	Value *Query
}

// Handler is one WHEN of EXCEPTION. A code that ends in 000 stands for its class, and an empty one for OTHERS.
type Handler struct {
	Codes []sqlerr.Code
	Body  []Statement
}

// Assign is target := value.
type Assign struct {
	Target Target
	Value  *Query
}

// Case is IF or CASE. If no branch applies, a CASE without an ELSE fails.
type Case struct {
	Subject   *Assign // to the variable that the conditions compare
	Branches  []Branch
	MustMatch bool
}

// Branch is taken if When is true or nil.
type Branch struct {
	When *Query
	Body []Statement
}

// Loop is LOOP, or one of WHILE, FOR over integers, FOR over rows or a cursor, and FOREACH.
type Loop struct {
	Label        string
	Body         []Statement
	While        *Query
	Targets      []Target
	From, To, By *Query
	Reverse      bool
	Rows         *Source
	Array        *Query
	Cursor       *Open
}

// Exit is EXIT or CONTINUE. To is a *Loop or a *Block.
type Exit struct {
	To       Statement
	Continue bool
	When     *Query
}

// Return is RETURN, or with More set, RETURN NEXT or RETURN QUERY.
type Return struct {
	Value *Query
	Rows  *Source
	More  bool
}

// Run is an SQL statement, PERFORM or EXECUTE.
type Run struct {
	Source
	Into            []Target
	Strict, Perform bool
}

// Raise reports a message. With no Level, it raises again the error that is being handled. ASSERT is one too.
type Raise struct {
	Level   string
	Code    sqlerr.Code
	Name    string   // of the condition, as it was written
	Format  []string // the text around each %
	Args    []*Query
	Options map[string]*Query
	Unless  *Query
	// Repeated is an option that it gives twice. As in PostgreSQL, that is an error only when it runs.
	Repeated string
}

// Diagnose is one item of GET DIAGNOSTICS.
type Diagnose struct {
	Target Target
	Item   string
}
