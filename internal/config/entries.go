package config

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/directory"
	"example.com/relay/internal/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Entries is the file of a directory, or of what one firm hands over, which names no keeper.
type Entries struct {
	Format int                `json:"format"`
	Keeper protocol.PublicKey `json:"keeper,omitzero"`
	protocol.Directory
}

// ReadEntries reads such a file, and checks no signature.
func ReadEntries(path string) (*Entries, error) {
	e := new(Entries)
	return e, readJSON(path, e, &e.Format)
}

func readJSON(path string, into any, format *int) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("reading the directory: %w", err)
	}
	if err := DecodeJSON(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *format != Format {
		return fmt.Errorf("%s: format is %d, and this program reads only %d", path, *format, Format)
	}
	return nil
}

// ReadDirectory reads a directory's file, and checks all its signatures.
func ReadDirectory(path string) (*Directory, error) {
	file, err := ReadEntries(path)
	if err != nil {
		return nil, err
	}
	r, err := directory.New(file.Keeper, nil).With(&file.Directory, directory.Operator)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return DirectoryOf(r), nil
}

// WriteDirectory replaces a directory's file.
func WriteDirectory(path string, r *directory.Register) error {
	return WriteJSON(path, Entries{Format, r.Keeper, *r.All()})
}

// ReadMembers reads a Directory as WriteJSON writes it, such as in a run's history. It has no admissions to check.
func ReadMembers(path string) (*Directory, error) {
	d := new(Directory)
	if err := readJSON(path, d, &d.Format); err != nil {
		return nil, err
	}
	return d, d.Index()
}

// DirectoryOf lists the members of the firms that are admitted.
func DirectoryOf(r *directory.Register) *Directory {
	d := &Directory{Format: Format, Signed: r}
	for _, name := range r.Names() {
		f := r.Firm(name)
		switch e := f.Entry; {
		case e.Role == protocol.LedgerRole:
			d.listLedger(e, f.Admission.Admitted)
		case !f.Admission.Admitted:
		case e.Role != protocol.WalletRole:
			d.Members = append(d.Members, memberOf(e, e.Nodes[0], Role(e.Role.String()), ""))
		default:
			id, _, _ := strings.Cut(name, "/")
			if l := r.Firm(id).Entry; l != nil && l.Role == protocol.LedgerRole && names(l, e) && names(e, l) {
				d.Members = append(d.Members, memberOf(e, e.Nodes[0], Wallet, id))
			}
		}
	}
	d.settleKeys()
	if err := d.Index(); err != nil {
		panic(fmt.Sprintf("config: entries that were checked make no directory: %v", err))
	}
	return d
}

func names(e, partner *protocol.Entry) bool {
	return e.Partner != nil && *e.Partner == partner.Identity
}

func memberOf(e *protocol.Entry, n protocol.Node, role Role, ledger string) Member {
	return Member{Name: n.Name, Role: role, Key: n.Key, Address: n.Address, Ledger: ledger, API: n.API, Firm: e, proof: n.Proof}
}

// listLedger lists even one that has been expelled, since running nodes cannot forget a ledger. Its nodes then have no keys.
func (d *Directory) listLedger(e *protocol.Entry, admitted bool) {
	a, operator := e.Abilities, e.Name+"/operator"
	d.Ledgers = append(d.Ledgers, Ledger{
		ID: e.Name, Asset: a.Asset, Scale: a.Scale, Operator: operator,
		MessageMS: ceilMS(a.Message), CommitMS: ceilMS(a.Commit), FailoverMS: ceilMS(a.Failover), SkewMS: ceilMS(a.Skew),
	})
	for _, n := range e.Nodes {
		if !admitted {
			n = protocol.Node{Name: n.Name}
		}
		if n.Name == operator {
			d.Members = append(d.Members, memberOf(e, n, Client, ""))
		} else {
			d.Members = append(d.Members, memberOf(e, n, Replica, e.Name))
		}
	}
}

// settleKeys leaves a link key that several members list to the first that can show that it holds it.
func (d *Directory) settleKeys() {
	listed := make(map[protocol.PublicKey]int, len(d.Members))
	for _, m := range d.Members {
		listed[m.Key]++
	}
	taken := map[protocol.PublicKey]bool{}
	for i := range d.Members {
		m := &d.Members[i]
		switch {
		case listed[m.Key] == 1 || m.Key == protocol.PublicKey{}:
		case !taken[m.Key] && m.Key.Signed(protocol.Possession(m.Identity(), m.Name), m.proof):
			taken[m.Key] = true
		default:
			m.Key = protocol.PublicKey{}
		}
	}
}

// readNetwork adds the directory's file to what the node remembers. So it checks only the
// signatures that it has not seen, and no file can give a name away or bring an old entry back.
func (n *Node) readNetwork() (*directory.Register, error) {
	path := n.Resolve(n.Directory)
	file, err := ReadEntries(path)
	if err != nil {
		return nil, err
	}
	n.Remembered, err = directory.New(file.Keeper, n.Identities).With(n.recall(), directory.Self)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.memory(), err)
	}
	r, err := n.Remembered.With(&file.Directory, directory.Operator)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// MemoryFile, in a node's data folder, holds the directory as the node has checked it.
const MemoryFile = "directory"

func (n *Node) memory() string { return filepath.Join(n.Resolve(n.Data), MemoryFile) }

// recall takes a file that is damaged for one that is lost. Peers make good either.
func (n *Node) recall() *protocol.Directory {
	data, _ := os.ReadFile(n.memory())
	body, remembered := data[min(len(data), sha256.Size):], new(protocol.Directory)
	if sum := sha256.Sum256(body); bytes.HasPrefix(data, sum[:]) && wire.Decode(body, remembered) == nil {
		return remembered
	}
	return new(protocol.Directory)
}

// Remember keeps the node's directory in its data folder.
func (n *Node) Remember(disk vfs.FS) error {
	body := wire.Encode(n.Network.Signed.All())
	sum := sha256.Sum256(body)
	if err := disk.MkdirAll(n.Resolve(n.Data), 0o700); err != nil {
		return err
	}
	return files.Replace(disk, n.memory(), append(sum[:], body...))
}

// With returns the node as it is under another directory, which must still list it.
func (n *Node) With(r *directory.Register) *Node {
	next := *n
	if next.adopt(r) {
		return &next
	}
	// Its firm may have added the key to its file, and let the news go ahead of the reload.
	if keys, err := readKeys(n.Resolve(n.KeyFile)); err == nil {
		next.Keys = keys
	}
	if !next.adopt(r) {
		slog.Error("this node's firm has given it a key that it does not hold, so its peers will refuse it", "key", next.Self().Key)
	}
	return &next
}

// adopt reports whether the node is listed, with a key that it holds.
func (n *Node) adopt(r *directory.Register) (held bool) {
	n.Network = DirectoryOf(r)
	for name, address := range n.Addresses {
		if m := n.Network.Member(name); m != nil {
			m.Address = address
		}
	}
	if self := n.Self(); self != nil {
		n.Key, held = n.Holding(self.Key)
	}
	return held
}
