package bank_test

import (
	"strings"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/internal/operator"
)

func TestTheOperatorsBookGivesNoPooledNameThePoolsMoney(t *testing.T) {
	w := newWorld(t)
	c, err := w.Local.Config(local.Operator("A"))
	w.Check(err)
	book, err := operator.NewBook(operator.NewLine(c, c.Network.Ledger("A")))
	w.Check(err)
	if a, err := book.Account(t.Context(), "A:2549"); err == nil || !strings.Contains(err.Error(), "draws on A:pool") {
		t.Errorf("a name that the bank never had gets %+v, %v", a, err)
	}
	if a, err := book.Account(t.Context(), "A:pool"); err != nil || a.Available != 5000 {
		t.Errorf("the pool gets %+v, %v", a, err)
	}
}
