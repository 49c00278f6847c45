package config

import (
	"fmt"
	"reflect"
	"slices"
)

// Reread loads the node's files again. It refuses any change that only a
// restart can make, so that what the files say is always what is running.
func (n *Node) Reread() (*Node, error) {
	next, err := Load(n.Path)
	if err != nil {
		return nil, err
	}
	for _, fixed := range []struct {
		setting string
		was, is any
	}{
		{"name", n.Name, next.Name},
		{"the key", n.Key.Public(), next.Key.Public()},
		{"data", n.Data, next.Data},
		{"listen", n.Listen, next.Listen},
		{"[admin]", n.Admin, next.Admin},
		{"[ledger]", n.Ledger, next.Ledger},
		{"[wallet]", n.Wallet, next.Wallet},
		{"[webhook]", n.Webhook, next.Webhook},
	} {
		if !reflect.DeepEqual(fixed.was, fixed.is) {
			return nil, fmt.Errorf("%s: %s has changed, which takes a restart", n.Path, fixed.setting)
		}
	}
	if err := next.Network.Succeeds(n.Network); err != nil {
		return nil, fmt.Errorf("%s: %w", next.Resolve(next.Directory), err)
	}
	return next, nil
}

// Succeeds checks that a running node can move to d from an older directory.
func (d *Directory) Succeeds(old *Directory) error {
	for _, was := range old.Ledgers {
		switch is := d.Ledger(was.ID); {
		case is == nil:
			return fmt.Errorf("ledger %s is gone, and only a restart can forget a ledger", was.ID)
		case is.Asset != was.Asset || is.Scale != was.Scale:
			return fmt.Errorf("ledger %s has another asset or scale: that is a new ledger, and needs a new ID", was.ID)
		case is.Operator != was.Operator:
			return fmt.Errorf("ledger %s has another operator: keep the name %s, and replace its key", was.ID, was.Operator)
		case !slices.Equal(slices.Sorted(slices.Values(is.Replicas)), slices.Sorted(slices.Values(was.Replicas))):
			return fmt.Errorf("the replicas of ledger %s must keep their names, %v: give a replacement the name of the one it replaces",
				was.ID, was.Replicas)
		}
	}
	for _, was := range old.Members {
		switch is := d.Member(was.Name); {
		case is == nil:
		case is.Role != was.Role || is.Ledger != was.Ledger:
			return fmt.Errorf("%s has another role or ledger: give the newcomer a name of its own", was.Name)
		case is.Key != was.Key && was.Role != Replica && was.Role != Client:
			// Its key is in accounts, committees and the letters of payments under way.
			return fmt.Errorf("%s has another key, and a %s cannot change its key: let it leave, and join under a new name",
				was.Name, was.Role)
		}
	}
	return nil
}
