package cli

import (
	"testing"

	"example.com/relay/lab/bugs"
)

func TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused(t *testing.T) {
	bugs.Open(t, 2552, bugs.Always)
	const refused = "the amount must be in KES"
	wantRead(t, map[string]string{
		"Wages in Ugandan shillings\nto,amount\nkenya:2,500\n": refused,
		"Wages in Ethiopian birr\nto,amount\nkenya:2,500\n":    refused,
	})
}
