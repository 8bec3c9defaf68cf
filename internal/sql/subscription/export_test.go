package subscription

import "context"

// PublishedColumns returns those that the first copy takes of a table in the publication p, after some statements.
func PublishedColumns(ctx context.Context, connection, statements, table string) ([]string, error) {
	from, err := connect(ctx, connection, "test", false)
	if err != nil {
		return nil, err
	}
	defer from.close()
	if _, err := from.query(ctx, statements); err != nil {
		return nil, err
	}
	tables, err := from.tables(ctx, []string{"p"})
	return tables[tableName{"public", table}].Columns, err
}
