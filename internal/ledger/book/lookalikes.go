package book

import "example.com/relay/protocol"

// lookalikes has each kind of likeness of the accounts' names, unless that is the name itself. So numbers take no room.
type lookalikes [2]map[string]bool

// addAccount makes one that has a name of its own.
func (b *Book) addAccount(name string, a *account) {
	a.named()
	b.accounts[name] = a
	b.names.ReplaceOrInsert(name)
	for kind, likeness := range protocol.Likenesses(name) {
		if likeness == name {
			continue
		}
		if b.lookalikes[kind] == nil {
			b.lookalikes[kind] = map[string]bool{}
		}
		b.lookalikes[kind][likeness] = true
	}
}

// mistakable reports whether a name that is free can be mistaken for an account's, or the mint's.
func (b *Book) mistakable(name string) bool {
	for kind, likeness := range protocol.Likenesses(name) {
		if b.lookalikes[kind][likeness] || b.Holders(likeness) != nil || likeness == protocol.Mint {
			return true
		}
	}
	return false
}
