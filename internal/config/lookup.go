package config

import (
	"path"
	"slices"
	"strings"
	"sync"

	"example.com/relay/protocol"
)

// found is the members of a directory that have been looked up, or else all of them.
type found struct {
	// partial says that any other is decoded from the register when it is first asked for. So a node holds only those that it deals with.
	partial bool

	mu         *sync.RWMutex
	byName     map[string]*Member
	byKey      map[protocol.PublicKey]*Member
	byIdentity map[protocol.PublicKey]*Member
	byRole     map[Role][]string
}

func (f *found) forget(partial bool) {
	f.partial, f.mu, f.byName, f.byRole = partial, new(sync.RWMutex), map[string]*Member{}, map[Role][]string{}
	f.byKey, f.byIdentity = map[protocol.PublicKey]*Member{}, map[protocol.PublicKey]*Member{}
}

// lookUp keeps what find returns, unless that is nil: strangers choose what is asked for.
func lookUp[K comparable](d *Directory, index map[K]*Member, key K, find func(*Directory, K) *Member) *Member {
	var none K
	if !d.partial {
		return index[key]
	} else if key == none {
		return nil
	}
	d.mu.RLock()
	m := index[key]
	d.mu.RUnlock()
	if m != nil {
		return m
	}
	if m = find(d, key); m == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if index[key] == nil {
		index[key] = m
	}
	return index[key]
}

// Member returns nil if there is none of this name.
func (d *Directory) Member(name string) *Member {
	return lookUp(d, d.byName, name, (*Directory).findMember)
}

func (d *Directory) findMember(name string) *Member {
	firm := FirmOf(name)
	if strings.Count(name, "/") > 1 { // One of a wallet's two nodes.
		firm = path.Dir(name)
	}
	for _, m := range d.membersOf(firm) {
		if m.Name == name {
			return &m
		}
	}
	return nil
}

// Holder returns the member with this link key, or nil.
func (d *Directory) Holder(key protocol.PublicKey) *Member {
	return lookUp(d, d.byKey, key, (*Directory).findHolder)
}

func (d *Directory) findHolder(key protocol.PublicKey) *Member {
	if holder, contested := d.holders[key]; contested {
		return d.Member(holder)
	}
	for _, m := range d.membersOf(d.Signed.Listers(key)...) {
		if m.Key == key {
			return d.Member(m.Name)
		}
	}
	return nil
}

// Identified returns the first member of the firm with this identity, or nil. Only a ledger has more than one.
// If several firms share the identity, a notary comes first, since committees know their members by nothing else.
func (d *Directory) Identified(identity protocol.PublicKey) *Member {
	return lookUp(d, d.byIdentity, identity, (*Directory).findIdentified)
}

func (d *Directory) findIdentified(identity protocol.PublicKey) (first *Member) {
	for _, m := range d.membersOf(d.Signed.Identified(identity)...) {
		if first == nil || m.Role == Notary && first.Role != Notary {
			first = d.Member(m.Name)
		}
	}
	return first
}

// Keeping returns a signed directory in which Member and Holder also find some that it no longer lists.
func (d *Directory) Keeping(former []*Member) *Directory {
	if len(former) == 0 {
		return d
	}
	wider := *d
	wider.forget(true)
	for _, m := range former {
		wider.byName[m.Name], wider.byKey[m.Key] = m, m
	}
	return &wider
}

// Is reports whether name is a member with this role.
func (d *Directory) Is(name string, role Role) bool {
	m := d.Member(name)
	return m != nil && m.Role == role
}

// Names lists the connectors, the wallets or the notaries, in the directory's order. It decodes no connector or notary. The caller must not change it.
func (d *Directory) Names(role Role) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	names, listed := d.byRole[role]
	if listed || !d.partial {
		return names
	}
	if names = d.Signed.NamesOf(role.OfFirm()); role == Wallet {
		names = slices.DeleteFunc(names, func(name string) bool {
			l := d.Ledger(ledgerOf(name))
			return l == nil || l.Wallet != name
		})
	}
	d.byRole[role] = slices.Clip(names)
	return d.byRole[role]
}

// All lists every member. A node has to decode them all for that, which takes 2 µs each.
func (d *Directory) All() []Member {
	if !d.partial {
		return d.Members
	}
	return d.membersOf(d.Signed.Names()...)
}

// Large reports whether the network has so many ledgers that what each wallet does for each connector would be most of its work.
func (d *Directory) Large() bool { return len(d.Ledgers) > 64 }
