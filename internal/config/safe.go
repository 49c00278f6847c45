package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/directory"
	"example.com/relay/internal/storage/files"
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
	if has, err := files.Exists(vfs.Default, s.path(d.Name, ".key")); has || err != nil {
		return err
	}
	return s.put(s.path(d.Name, ".key"), d.Signer())
}

func (s Safe) put(path string, key protocol.PrivateKey) error {
	if err := files.MakeDir(vfs.Default, string(s)); err != nil {
		return err
	}
	return WriteKey(path, key)
}

// Open returns a draft of a firm's next entry, which follows the safe's and those that have been published.
// Any of those may be nil, and the last counts most. The error is fs.ErrNotExist if the safe lacks the firm's identity.
func (s Safe) Open(firm string, published ...*protocol.Entry) (*directory.Draft, error) {
	identity, err := ReadKey(s.path(firm, ".key"))
	if err != nil {
		return nil, err
	}
	var last *protocol.Entry
	path := s.path(firm, ".json")
	switch file, err := ReadEntries(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case len(file.Entries) != 1:
		return nil, fmt.Errorf("%s must hold one entry", path)
	case file.Entries[0].Identity == identity.Public():
		last = &file.Entries[0]
	}
	edited := last != nil && !directory.SignedBy(last, identity.Public())
	published = genuine(published, identity.Public())
	// If another entry has the serial of the safe's, then those that come later may follow that one instead.
	parted := slices.ContainsFunc(published, func(e *protocol.Entry) bool { return directory.Forked(last, e) && e.Serial == last.Serial })
	var d *directory.Draft
	known := published
	if last != nil {
		known = append(slices.Clip(published), last)
	}
	owners := directory.Owners{}
	for _, e := range known {
		owners.Learn(e)
	}
	edit := func(e *protocol.Entry) *directory.Draft {
		d := directory.Edit(*e, identity)
		d.Owners = owners
		return d
	}
	if last != nil {
		d = edit(last)
	}
	for _, e := range published {
		switch forked := directory.Forked(last, e) || parted && e.Serial > last.Serial; {
		case last != nil && !forked && e.Serial <= last.Serial:
			continue
		case edited:
			return nil, fmt.Errorf(staleEdit, path, firm)
		case forked:
			joined := edit(e)
			slog.Warn(joinedFork, "firm", firm, "nodes_to_change_again", joined.Mend(d))
			d = joined
		default:
			d = edit(e) // It follows both branches of any earlier fork, unless Doubt finds otherwise.
		}
		last = &d.Entry
	}
	if d == nil {
		return nil, fmt.Errorf("%s is not the identity of any entry for %s", s.path(firm, ".key"), firm)
	}
	d.Doubt(known)
	standing, err := s.doubtedKeys(firm, ".disputed")
	if err != nil {
		return nil, err
	}
	d.Resume(standing)
	d.ListLastSuccessors(known)
	if len(d.Disputed) > 0 {
		slog.Warn(repeatReplacements, "firm", firm, "nodes", d.Disputed)
	}
	return d, nil
}

// doubtedKeys returns what Sign has noted of disputes: in ".disputed" those that were standing when a revocation had to be signed,
// and in ".refused" those for which it has refused to sign.
func (s Safe) doubtedKeys(firm, extension string) (keys []directory.DoubtedKey, err error) {
	path := s.path(firm, extension)
	note, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(note, &keys)
	}
	if err != nil {
		return nil, fmt.Errorf("reading which nodes are disputed, in %s: %w", path, err)
	}
	return keys, nil
}

// noteRefusal keeps a dispute's keys for RevokeRivals alone. It may come of a mistaken file, so it must hold nothing up.
func (s Safe) noteRefusal(d *directory.Draft) error {
	keys, err := s.doubtedKeys(d.Name, ".refused")
	if err != nil {
		return err
	}
	news := slices.DeleteFunc(d.Standing(), func(k directory.DoubtedKey) bool { return slices.Contains(keys, k) })
	return WriteJSON(s.path(d.Name, ".refused"), append(keys, news...))
}

// RevokeRivals has a draft that has revoked a node's keys revoke those too that a refused command has seen for it.
func (s Safe) RevokeRivals(d *directory.Draft, node string) {
	keys, err := s.doubtedKeys(d.Name, ".refused")
	if err != nil {
		slog.Warn("a revocation cannot wait, so it goes on without the keys that refused commands have seen", "cause", err)
	}
	for _, k := range keys {
		if k.Node == node && !d.Revoked(k.Key) {
			d.Revoke(k.Key, k.Since)
		}
	}
}

// genuine leaves out repeats, and whatever a thief has written in a node's copy of the directory.
func genuine(entries []*protocol.Entry, identity protocol.PublicKey) (kept []*protocol.Entry) {
	for _, e := range entries {
		if directory.SignedBy(e, identity) {
			kept = append(slices.DeleteFunc(kept, func(k *protocol.Entry) bool { return k.Signature == e.Signature }), e)
		} else if e != nil && e.Identity == identity {
			slog.Warn(`ignoring a forged entry: stop the node, and remove its "data/directory", or it will go on believing that`, "firm", e.Name)
		}
	}
	return kept
}

const (
	staleEdit = `%s has been edited, but does not follow the entry that is published: ` +
		`move it aside, have "relay keys sign %s" write the latest there, and edit that`
	joinedFork = "the published entry was signed from another copy of the offline keys. This one follows it, with the revocations of both " +
		"and their successors. If you have made any other change since the copies parted, make it again"
	repeatReplacements = `a node was replaced from one copy of the offline keys, and nothing shows which, so a lost key may still be good: ` +
		`for each node that is named, run "relay keys change --stolen" if you still have its machine, and if not "relay keygen --replace", with --config`
	stillDisputed = `this entry may list a lost key for these other nodes, so only revocations will be signed until you have dealt with each: ` +
		`run "relay keys change --stolen" if you still have its machine, and if not "relay keygen --replace", with --config`
)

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
	if len(d.Disputed) > 0 && !d.Replaced { // A revocation must not wait.
		refusal := fmt.Errorf("%v have other keys in another entry: %s", d.Disputed, repeatReplacements)
		return protocol.Entry{}, errors.Join(refusal, s.noteRefusal(d))
	}
	e := d.Sign()
	if !directory.SignedBy(listed, e.Identity) {
		listed = nil
	}
	if err := directory.CheckNext(&e, listed); err != nil {
		return e, err
	}
	if err := s.PutIdentity(d); err != nil {
		return e, err
	}
	// The entry follows both branches, so only a note can show the dispute again. A crash must not leave the entry without it.
	note := s.path(e.Name, ".disputed")
	if len(d.Disputed) > 0 {
		slog.Warn(stillDisputed, "nodes", d.Disputed)
		if err := WriteJSON(note, d.Standing()); err != nil {
			return e, err
		}
	}
	err := WriteJSON(s.path(e.Name, ".json"), Entries{Format: Format, Directory: protocol.Directory{Entries: []protocol.Entry{e}}})
	if err == nil && len(d.Disputed) == 0 {
		_ = os.Remove(note) // If it stays, it names only revoked keys.
	}
	return e, err
}
