package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

// Write replaces the file in one step, so that no node ever reads half of it.
func (d *Directory) Write(path string) error {
	data, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".directory")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(append(data, '\n'))
	if err := errors.Join(err, file.Chmod(0o644), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
