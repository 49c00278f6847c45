package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// An entry is what a firm hands over: a Directory with only its own ledgers and
// members in it, which need not stand alone.

// ReadEntry reads one without indexing it.
func ReadEntry(path string) (*Directory, error) {
	d, _, err := decodeDirectory(path)
	return d, err
}

// With returns a directory that also has some entries. One whose name is taken
// by something different is refused, unless it is to replace that.
func (d *Directory) With(replace bool, entries ...*Directory) (_ *Directory, err error) {
	next := &Directory{Format: Format, Ledgers: slices.Clone(d.Ledgers), Members: slices.Clone(d.Members)}
	for _, entry := range entries {
		for _, l := range entry.Ledgers {
			err = errors.Join(err, put(&next.Ledgers, l, func(l Ledger) string { return l.ID }, replace))
		}
		for _, m := range entry.Members {
			err = errors.Join(err, put(&next.Members, m, func(m Member) string { return m.Name }, replace))
		}
	}
	return next, errors.Join(err, next.Index())
}

func put[T any](list *[]T, item T, name func(T) string, replace bool) error {
	i := slices.IndexFunc(*list, func(other T) bool { return name(other) == name(item) })
	if i < 0 {
		*list = append(*list, item)
		return nil
	}
	was, _ := json.Marshal((*list)[i])
	if is, _ := json.Marshal(item); string(was) != string(is) && !replace {
		return fmt.Errorf("%s is already listed, differently: if this is its successor, add --replace", name(item))
	}
	(*list)[i] = item
	return nil
}

// Without returns a directory that lacks some members.
func (d *Directory) Without(names ...string) (*Directory, error) {
	next := &Directory{Format: Format, Ledgers: slices.Clone(d.Ledgers), Members: slices.Clone(d.Members)}
	for _, name := range names {
		if d.Member(name) == nil {
			return nil, fmt.Errorf("%s is not listed", name)
		}
		next.Members = slices.DeleteFunc(next.Members, func(m Member) bool { return m.Name == name })
	}
	return next, next.Index()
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

// Write replaces the directory's file.
func (d *Directory) Write(path string) error { return WriteJSON(path, d) }
