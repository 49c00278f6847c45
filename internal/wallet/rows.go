package wallet

import (
	"errors"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Rows returns what the wallet keeps on its ledger. Any goroutine may call it.
func (w *Wallet) Rows() *state.Store { return w.rows }

func rowSettings(c *config.Node) state.Settings {
	var seeds []protocol.Hash // For a node that replaces us, to read our letters with.
	for _, key := range slices.Backward(c.Held()) {
		seeds = append(seeds, key.Seed())
	}
	return state.Settings{Keys: c.RowKeys(), Keepsakes: seeds, Abandon: c.Wallet.AbandonRows, Theft: lastTheft(c)}
}

// lastTheft is a secret of the key that followed it. A key file that was lost counts too, since nobody can know who has it.
func lastTheft(c *config.Node) (theft state.Theft) {
	held := c.Held()
	for i, key := range held {
		if i == 0 && len(c.Inherited) > 0 || i > 0 && c.Self().Firm.Revoked(held[i-1].Public().Key()) {
			secret := key.Secret("theft")
			theft = state.Theft(secret[:])
		}
	}
	return theft
}

// eraBegan is called when we first learn the ledger's eras, and before anything of each new one.
func (w *Wallet) eraBegan(eras protocol.Lineage, changed bool) {
	if changed {
		w.cursor = eras.Resume(w.cursor)
		w.furthest = max(w.cursor, eras.Resume(w.furthest))
		w.home.NewEra()
		w.rows.Restart()
		w.receiver.NewEra()
	}
}

// unsaved puts an error of the rows in a customer's words.
func unsaved(err error) *client.Error {
	switch refusal, _ := errors.AsType[protocol.Refusal](err); {
	case err == nil:
		return nil
	case refusal == protocol.DiskFull, refusal == protocol.Busy:
		return customer.Explain(refusal, "")
	case refusal == protocol.OverLimit:
		return Refuse(refusal, "the wallet has used all the room that its ledger gives it")
	}
	return Refuse(protocol.Unavailable, "the wallet has lost its place on its ledger, and cannot tell whether this took effect: ask again")
}

// Confirm answers once the ledger has shown that no other process had taken over by now.
func (w *Wallet) Confirm(done Answer[struct{}]) {
	w.rows.Confirm(func(err error) {
		if err != nil {
			done(struct{}{}, customer.Explain(protocol.Unavailable, ""))
		} else {
			done(struct{}{}, nil)
		}
	})
}

// AfterReload calls f at once, unless a new era has the wallet reading its rows again. Then f waits for that.
func (w *Wallet) AfterReload(f func()) { w.rows.AfterReload(f) }

// Ask passes a request to the wallet's ledger, whether or not the wallet is serving. A command's reply is nil if a new era has begun meanwhile.
func (w *Wallet) Ask(read wire.Value, done func(*protocol.Reply)) { w.home.Ask(read, done) }
