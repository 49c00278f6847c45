package pocket

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A Mishap is what has become of a wallet's keys.
type Mishap string

// The mishaps.
const (
	Stolen Mishap = "stolen" // A day ago, as "relay keys change --stolen 24h" says.
	Lost   Mishap = "lost"   // As "relay keygen --replace" says.
)

// Revoke returns a wallet's configuration with a new key, and its old ones revoked.
func (n *Network) Revoke(name string, why Mishap) *config.Node {
	c, key, now := *n.Nodes[name].Config, config.NewKey(), protocol.InstantOf(time.Now())
	draft, err := config.Safe(filepath.Join(n.Local.Dir, local.SafeFolder)).Open(name, c.Network.Signed.Firm(name).Entry)
	n.Check(err)
	if why == Stolen {
		c.Key, c.Keys = key, append(slices.Clip(c.Held()), key)
		draft.ReplaceAt(name, key, now.Add(-24*time.Hour), now)
	} else {
		c.Key, c.Keys, c.Inherited = key, nil, c.RowKeys()
		draft.Replace(name, key, now)
	}
	register, err := c.Network.Signed.With(&protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}, directory.Editor)
	n.Check(err)
	return c.With(register)
}

// KeepNoKeys restarts a wallet as one that leaves zeros with its rows in place of its key, until its Wrap is taken off.
func (n *Network) KeepNoKeys(name string) {
	var rows atomic.Pointer[state.Store]
	n.Restart(name, func(w *Node) {
		settings := state.Settings{Keys: w.Config.RowKeys(), Keepsakes: []protocol.Hash{{}}}
		w.Wrap = func(core node.Core) node.Core {
			rows.Store(core.(*wallet.Wallet).Rows())
			rows.Load().Reload(settings)
			return core
		}
	})
	n.Check(rows.Load().Do(n.Context(), func(t *state.Tx) error { t.Put("accounts/clock", []byte{1}); return nil }))
}
