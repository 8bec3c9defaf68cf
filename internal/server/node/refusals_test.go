package node

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"regionfast/internal/network/transport"
)

func TestARolesCertificateCannotFillTheNodesLogWithCommands(t *testing.T) {
	var logged strings.Builder
	n := &node{log: slog.New(slog.NewTextHandler(&logged, nil))}
	for i := range 1000 {
		method := fmt.Sprint(i, strings.Repeat("x", 8000))
		if _, err := n.answer(t.Context(), transport.Caller{User: "app"}, method, nil); err == nil {
			t.Fatal("the command was obeyed")
		}
	}
	if logged.Len() == 0 || logged.Len() > 64<<10 {
		t.Errorf("1,000 refused commands made %d bytes of log", logged.Len())
	}
}
