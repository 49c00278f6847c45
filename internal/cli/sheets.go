package cli

import (
	"fmt"
	"os"
	"strings"
	"unicode"

	"example.com/relay/internal/text/sheet"
	"example.com/relay/protocol"
)

// tellIgnored names the parts of a file that a command does not use. With --json, that goes to the standard error.
func (s *session) tellIgnored(parts []string) {
	to := s.out
	if s.json {
		to = os.Stderr
	}
	if len(parts) > 0 {
		fmt.Fprintf(to, "These parts of the file are ignored: %s.\n", printable(strings.Join(parts, ", ")))
	}
}

// readAccounts takes addresses, or bare names on one ledger, and their holders' names.
func (s *session) readAccounts(file, ledger string) (accounts, names []string, _ error) {
	table, err := sheet.Open(file, sheet.Layout{
		Columns: []sheet.Column{{Names: []string{"account"}, Required: true}, {Names: []string{"name"}}},
		IsRow:   func(cells []string) bool { return protocol.ValidName(strings.TrimPrefix(cells[0], ledger+":")) },
	})
	if err != nil {
		return nil, nil, refusal(protocol.Malformed, "%v", err)
	}
	for _, row := range table.Rows {
		address := row.Cells[0]
		if sheet.IsTotal(address) || address != "" && strings.TrimFunc(address, unicode.IsPunct) == "" { // A dash stands for none.
			return nil, nil, refusal(protocol.Malformed, "%s, line %d: %q may be no account: remove the line, or write its ledger too", file, row.Line, address)
		}
		if !strings.Contains(address, ":") {
			address = ledger + ":" + address
		}
		if _, err := protocol.ParseAddress(address); err != nil {
			return nil, nil, refusal(protocol.Malformed, "%s, line %d: %v", file, row.Line, err)
		}
		accounts, names = append(accounts, address), append(names, row.Cells[1])
	}
	s.tellIgnored(table.Ignored())
	return accounts, names, nil
}
