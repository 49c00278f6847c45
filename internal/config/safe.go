package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

// A Safe is a folder that no node reads, and that belongs offline. It holds a firm's
// identity and the last entry that it signed, or the key of the directory's keeper.
type Safe string

// FirmOf names the firm that runs a member.
func FirmOf(member string) string {
	if owner, part, _ := strings.Cut(member, "/"); !directory.Reserved(part) {
		return owner
	}
	return member
}

func (s Safe) path(firm, extension string) string {
	return filepath.Join(string(s), strings.ReplaceAll(firm, "/", ".")+extension)
}

// Keeper returns the keeper's key.
func (s Safe) Keeper() (protocol.PrivateKey, error) { return ReadKey(s.path("keeper", "")) }

// PutKeeper saves it.
func (s Safe) PutKeeper(key protocol.PrivateKey) error { return s.put(s.path("keeper", ""), key) }

// PutIdentity saves a firm's, unless the safe has it.
func (s Safe) PutIdentity(d *directory.Draft) error {
	if _, err := os.Stat(s.path(d.Name, ".key")); err == nil {
		return nil
	}
	return s.put(s.path(d.Name, ".key"), d.Signer())
}

func (s Safe) put(path string, key protocol.PrivateKey) error {
	if err := os.MkdirAll(string(s), 0o700); err != nil {
		return err
	}
	return WriteKey(path, key)
}

// Open returns a draft of a firm's next entry, from the later of the safe's and the listed one, which may be nil.
// The error is fs.ErrNotExist if the safe lacks the firm's identity.
func (s Safe) Open(firm string, listed *protocol.Entry) (*directory.Draft, error) {
	identity, err := ReadKey(s.path(firm, ".key"))
	if err != nil {
		return nil, err
	}
	last := listed
	file, err := ReadEntries(s.path(firm, ".json"))
	switch {
	case err == nil && len(file.Entries) == 1 && (listed == nil || file.Entries[0].Serial >= listed.Serial):
		last = &file.Entries[0]
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	if last == nil || last.Identity != identity.Public() {
		return nil, fmt.Errorf("%s is not the identity of any entry for %s", s.path(firm, ".key"), firm)
	}
	return directory.Edit(*last, identity), nil
}

// Pause is how long to wait before signing a firm's next change of key. Peers would refuse the keys of a firm that went on faster.
func (s Safe) Pause(firm string) time.Duration {
	last, err := os.Stat(s.path(firm, ".json"))
	if err != nil {
		return 0
	}
	return directory.IntroduceEvery - max(time.Since(last.ModTime()), 0)
}

// Sign signs a draft that nodes would take, and keeps it.
func (s Safe) Sign(d *directory.Draft, listed *protocol.Entry) (protocol.Entry, error) {
	e := d.Sign()
	if err := directory.CheckNext(&e, listed); err != nil {
		return e, err
	}
	if err := s.PutIdentity(d); err != nil {
		return e, err
	}
	return e, WriteJSON(s.path(e.Name, ".json"), Entries{Format: Format, Directory: protocol.Directory{Entries: []protocol.Entry{e}}})
}
