package book

import (
	"cmp"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// DigestGenesis stands for the settings that all a ledger's replicas must share, and for any further fields.
func DigestGenesis(ledger string, g *config.LedgerSettings, further ...any) protocol.Hash {
	fields := slices.Concat([]any{&ledger}, further, []any{&g.Customers, &g.CustomerBalance, &g.CustomerOwner})
	byName := func(a, b config.Account) int { return cmp.Compare(a.Name, b.Name) }
	for _, a := range slices.SortedFunc(slices.Values(g.Accounts), byName) {
		fields = append(fields, &a.Name, &a.Owner, wire.Optional(&a.Watcher), &a.Balance)
	}
	return protocol.Digest("genesis", fields...)
}
