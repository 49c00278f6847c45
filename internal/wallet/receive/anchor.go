package receive

import (
	"slices"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// The anchor is the account that holds the wallet's own notes. Every process must come to the same one, whatever disk
// it has. It is account 0, or without numbered accounts the first that we own in the first page of our ledger's history.
type anchor struct {
	account  string
	searched bool // At least once.
	busy     bool
	cursor   uint64          // Of the stream, when the last search began.
	full     bool            // The first page can grow no more.
	others   map[string]bool // The accounts in it that are not ours to write in.
}

// anchorAccount is empty while we know of none.
func (r *Receiver) anchorAccount() string {
	if r.config.Wallet.Customers > 0 {
		return "0"
	}
	return r.anchor.account
}

// Anchor is empty if the wallet has none yet. It is not known until the first search has ended.
func (r *Receiver) Anchor() (account string, known bool) {
	account = r.anchorAccount()
	return account, account != "" || r.anchor.searched
}

// findAnchor searches at our start, and again when history has grown.
func (r *Receiver) findAnchor() {
	a := &r.anchor
	if !r.defaults.kept || !r.rebuilt || r.anchorAccount() != "" || a.busy || a.full || a.searched && a.cursor == r.home.Cursor() {
		return
	}
	a.busy, a.cursor = true, r.home.Cursor()
	r.home.Do(r.now, &protocol.History{Limit: customer.PageSize}, func(reply *protocol.Reply) {
		var accounts []string
		if page, ok := reply.Body.(*protocol.Page); ok {
			a.full = page.More
			for i := range page.Escrows {
				accounts = append(accounts, page.Escrows[i].Payee, page.Escrows[i].Payer)
			}
		}
		r.tryAnchors(accounts)
	})
}

// maxCandidates bounds how many accounts the search asks about at once.
const maxCandidates = 64

// tryAnchors takes the first of some accounts that we own. It asks about one, and then about twice as many each time.
func (r *Receiver) tryAnchors(accounts []string) {
	a := &r.anchor
	var batch []string
	for ; len(accounts) > 0 && len(batch) < min(len(a.others)+1, maxCandidates); accounts = accounts[1:] {
		if account := accounts[0]; !a.others[account] && protocol.ValidName(account) && !slices.Contains(batch, account) {
			batch = append(batch, account)
		}
	}
	if len(batch) == 0 {
		a.searched, a.busy = true, false
		return
	}
	replies := map[string]*protocol.Reply{}
	for _, account := range batch {
		r.home.Do(r.now, &protocol.GetBalance{Account: account}, func(reply *protocol.Reply) {
			if replies[account] = reply; len(replies) == len(batch) && !r.chooseAnchor(batch, replies) {
				r.tryAnchors(accounts)
			}
		})
	}
}

// chooseAnchor goes by the accounts' order, and not by that of the replies. It reports whether we own any.
func (r *Receiver) chooseAnchor(accounts []string, replies map[string]*protocol.Reply) bool {
	a := &r.anchor
	for _, account := range accounts {
		if b, ok := replies[account].Body.(*protocol.Balance); ok && !b.Watched {
			r.home.LearnFrom(account, b) // For markLegacy.
			a.account, a.searched, a.busy = account, true, false
			return true
		}
		a.others[account] = true
	}
	return false
}
