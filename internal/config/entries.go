package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/directory"
	"example.com/relay/internal/storage/files"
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
	text, err := ReadText(path)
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
func DirectoryOf(r *directory.Register) *Directory { return directoryAt("", r, nil).whole() }

// directoryAt is a directory as one member sees it. It checks no proof that an earlier directory, which may be nil, has checked.
func directoryAt(self string, r *directory.Register, earlier *Directory) *Directory {
	d := &Directory{Format: Format, Signed: r, ledgers: map[string]*Ledger{}, revocations: r.HasRevocations()}
	d.forget(true)
	ids := r.NamesOf(protocol.LedgerRole)
	d.Ledgers = slices.Grow(d.Ledgers, len(ids))
	for i, id := range ids {
		d.Ledgers = append(d.Ledgers, d.describe(id))
		d.ledgers[id] = &d.Ledgers[i]
	}
	d.settleKeys(self, earlier)
	return d
}

// whole decodes all the members of a directory that is not yet in use.
func (d *Directory) whole() *Directory {
	d.Members = d.All()
	if err := d.Index(); err != nil {
		panic(fmt.Sprintf("config: entries that were checked make no directory: %v", err))
	}
	return d
}

// membersOf decodes those of some firms.
func (d *Directory) membersOf(firms ...string) (members []Member) {
	for _, name := range firms {
		f := d.Signed.Firm(name)
		switch e := f.Entry; {
		case e == nil:
		case e.Role == protocol.LedgerRole:
			members = append(members, membersOfLedger(f)...)
		case !f.Admission.Admitted:
		case e.Role != protocol.WalletRole:
			members = append(members, memberOf(e, e.Nodes[0], Role(e.Role.String()), ""))
		case partners(d.Signed.Firm(ledgerOf(name)).Entry, e):
			members = append(members, memberOf(e, e.Nodes[0], Wallet, ledgerOf(name)))
		}
	}
	for _, m := range members {
		members = append(members, m.waiting()...)
	}
	for i := range members {
		m := &members[i]
		if holder, contested := d.holders[m.Key]; contested && holder != m.Name {
			m.Key = protocol.PublicKey{}
		}
		if address, given := d.addresses[m.Name]; given && m.For == "" {
			m.Address = address
		}
		if m.Standby != "" {
			m.Standby = cmp.Or(d.addresses[SecondOf(m.Name)], m.Standby)
		}
	}
	return members
}

func ledgerOf(wallet string) string {
	id, _, _ := strings.Cut(wallet, "/")
	return id
}

func partners(ledger, wallet *protocol.Entry) bool {
	return ledger != nil && wallet != nil && ledger.Role == protocol.LedgerRole && names(ledger, wallet) && names(wallet, ledger)
}

func names(e, partner *protocol.Entry) bool {
	return e.Partner != nil && *e.Partner == partner.Identity
}

func memberOf(e *protocol.Entry, n protocol.Node, role Role, ledger string) Member {
	m := Member{Name: n.Name, Role: role, Key: n.Key, Address: n.Address, Ledger: ledger, API: n.API, Duty: directory.DutyOf(e, n.Name), Firm: e, proof: n.Proof}
	if standby := directory.StandbyOf(e); standby != nil {
		m.Standby = standby.Address
	}
	return m
}

// describe takes even a ledger that has been expelled, since running nodes cannot forget one. Its nodes then have no keys.
func (d *Directory) describe(id string) Ledger {
	f := d.Signed.Firm(id)
	a := f.Entry.Abilities
	l := Ledger{
		ID: id, Asset: a.Asset, Scale: a.Scale, Operator: id + "/operator", Expelled: !f.Admission.Admitted,
		MessageMS: ceilMS(a.Message), CommitMS: ceilMS(a.Commit), FailoverMS: ceilMS(a.Failover), SkewMS: ceilMS(a.Skew),
	}
	for _, m := range membersOfLedger(f) {
		if m.Role == Replica {
			l.Replicas = append(l.Replicas, m.Name)
		}
	}
	if wallet := d.Signed.Firm(id + "/wallet"); partners(f.Entry, wallet.Entry) && wallet.Admission.Admitted {
		l.Wallet = wallet.Entry.Name
	}
	return l
}

func membersOfLedger(f directory.Firm) (members []Member) {
	for _, n := range f.Entry.Nodes {
		if !f.Admission.Admitted {
			n = protocol.Node{Name: n.Name}
		}
		if n.Name == f.Entry.Name+"/operator" {
			members = append(members, memberOf(f.Entry, n, Client, ""))
		} else {
			members = append(members, memberOf(f.Entry, n, Replica, f.Entry.Name))
		}
	}
	return members
}

// A keyClaim is a node's proof that it holds the key that it lists.
type keyClaim struct {
	name          string
	identity, key protocol.PublicKey
	proof         protocol.Signature
}

// proven checks a member's proof, or takes the answer from an earlier directory, which may be nil.
func (d *Directory) proven(m *Member, earlier *Directory) bool {
	claim := keyClaim{m.Name, m.Identity(), m.Key, m.proof}
	good, checked := false, false
	if earlier != nil {
		good, checked = earlier.proofs[claim]
	}
	if !checked {
		good = m.Key.Signed(protocol.Possession(claim.identity, m.Name), m.proof)
	}
	d.proofs[claim] = good
	return good
}

// settleKeys leaves a link key that several members list to the first that can show that it holds it.
// A node puts itself first, or a thief that listed its key would keep it from running, and so from revoking that.
func (d *Directory) settleKeys(self string, earlier *Directory) {
	d.proofs = map[keyClaim]bool{}
	holders := map[protocol.PublicKey]string{}
	var firms []string
	for _, key := range d.Signed.Contested() {
		firms = append(firms, d.Signed.Listers(key)...)
		holders[key] = ""
	}
	slices.Sort(firms)
	members, listed := d.membersOf(slices.Compact(firms)...), map[protocol.PublicKey]int{}
	for _, m := range members {
		listed[m.Key]++
	}
	for i := range members {
		m := &members[i]
		switch holder, contested := holders[m.Key]; {
		case !contested, listed[m.Key] > 1 && m.For == "" && !d.proven(m, earlier):
		case holder == "":
			holders[m.Key] = m.Name
		case m.Name == self:
			holders[m.Key], d.thief = self, holder
		case holder == self:
			d.thief = m.Name
		}
	}
	d.holders = holders
}

// ReadNetwork returns the directory as the node would have it at a start, with its pins and its memory. It needs no key.
// Whoever sends one of the node's secrets to an address must take that from here, since the keeper writes the file.
func (n *Node) ReadNetwork() (*Directory, error) {
	r, err := n.readNetwork()
	if err != nil {
		return nil, err
	}
	return directoryAt(n.Name, r, nil).whole(), nil
}

// readNetwork adds the directory's file to what the node remembers. So it checks only the
// signatures that it has not seen, and no file can give a name away or bring an old entry back.
func (n *Node) readNetwork() (*directory.Register, error) {
	if n.Remembered = n.recallTable(); n.Remembered != nil {
		return n.Remembered, nil
	}
	path := n.Resolve(n.Directory)
	n.filed = hashOf(path)
	file, err := ReadEntries(path)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(n.filed, hashOf(path)) {
		n.filed = nil // It is being replaced.
	}
	remembered, err := n.recall()
	if err == nil {
		n.Remembered, err = directory.New(file.Keeper, n.Identities).With(remembered, directory.Self)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.memory(), err)
	}
	r, err := n.Remembered.With(&file.Directory, directory.Operator)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	n.Remembered = n.Remembered.Packed() // A large one is thus never what is returned, and the node will write its table.
	return r.Packed(), nil
}

// Copies returns the entries in the node's directory file, and those that it remembers. It checks no signature.
func (n *Node) Copies() (filed, remembered *protocol.Directory, err error) {
	file, err := ReadEntries(n.Resolve(n.Directory))
	if err != nil {
		return nil, nil, err
	}
	remembered, err = n.recall()
	return &file.Directory, remembered, err
}

// Forks names the firms whose entries in the node's file contradict those that it has. A reload cannot make both hold.
func (n *Node) Forks() (firms []string, err error) {
	filed, remembered, err := n.Copies()
	if err != nil {
		return nil, err
	}
	held := map[string][]*protocol.Entry{}
	for i, e := range remembered.Entries {
		held[e.Name] = append(held[e.Name], &remembered.Entries[i])
	}
	for _, e := range filed.Entries {
		if directory.Contradicts(&e, held[e.Name]) || e.Name == FirmOf(n.Name) && lostEdit(&e, held[e.Name]) {
			if firms = append(firms, e.Name); e.Name == FirmOf(n.Name) {
				err = errors.Join(err, n.noteRefused(e))
			}
		}
	}
	return firms, err
}

// refusedFile, in a node's data folder, holds its own firm's entries that Forks has found. Nothing else may be left to show them to the other copy.
const refusedFile = "directory-refused.json"

// Refused returns those. It checks no signature.
func (n *Node) Refused() ([]protocol.Entry, error) {
	file, err := ReadEntries(filepath.Join(n.Resolve(n.Data), refusedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return file.Entries, nil
}

func (n *Node) noteRefused(e protocol.Entry) error {
	refused, err := n.Refused()
	if err != nil || slices.ContainsFunc(refused, func(r protocol.Entry) bool { return r.Signature == e.Signature }) {
		return err
	}
	refused = append(refused[max(len(refused)-maxEarlier, 0):], e)
	return WriteJSON(filepath.Join(n.Resolve(n.Data), refusedFile), Entries{Format: Format, Directory: protocol.Directory{Entries: refused}})
}

// lostEdit reports whether an entry comes too late to be taken, and has settings that the node has never held.
// That shows a fork even to a node that missed the other entry with its serial.
func lostEdit(e *protocol.Entry, held []*protocol.Entry) bool {
	return len(held) > 0 && e.Identity == held[0].Identity && e.Serial < held[0].Serial &&
		!slices.ContainsFunc(held, func(other *protocol.Entry) bool { return directory.SameSettings(e, other) })
}

// MemoryFile, in a node's data folder, holds the directory as the node has checked it.
const MemoryFile = "directory"

func (n *Node) memory() string { return filepath.Join(n.Resolve(n.Data), MemoryFile) }

// recall takes a file that is damaged for one that is lost. Peers make good either. But one that is whole and
// cannot be read is an error: to go on without it would let the keeper pass for every firm that it names.
func (n *Node) recall() (*protocol.Directory, error) {
	data, err := os.ReadFile(n.memory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return nil, err
	}
	body, remembered := data[min(len(data), sha256.Size):], new(protocol.Directory)
	if sum := sha256.Sum256(body); !bytes.HasPrefix(data, sum[:]) {
		return remembered, nil
	}
	if err := wire.Decode(body, remembered); err != nil {
		return nil, fmt.Errorf("it is undamaged, but cannot be read: %w. To remove it is to forget every identity that is not pinned", err)
	}
	return remembered, nil
}

// Remember keeps the node's directory in its data folder.
func (n *Node) Remember(disk vfs.FS) error {
	if n.remembering != nil {
		n.remembering.Lock()
		defer n.remembering.Unlock()
		if n.Partnered() && n.kept.Load() == n.Network.Signed {
			return nil // An earlier spell has done it, and a takeover has no time to spare.
		}
	}
	earlier, err := n.earlierEntries()
	if err != nil {
		return err
	}
	all := n.Network.Signed.All()
	all.Entries = append(all.Entries, earlier...)
	body := wire.Encode(all)
	sum := sha256.Sum256(body)
	if err := disk.MkdirAll(n.Resolve(n.Data), 0o700); err != nil {
		return err
	}
	memory := append(sum[:], body...)
	if err := files.Replace(disk, n.memory(), memory); err != nil {
		return err
	}
	if n.writeTable(disk, memory); n.kept != nil {
		n.kept.Store(n.Network.Signed)
	}
	return nil
}

// maxEarlier is how many of its own firm's earlier entries a node remembers.
const maxEarlier = 64

// earlierEntries returns those of its own firm that the node has held, the latest first. Only they can tell an entry that
// was signed from an old backup, whose serial has been used, from one that the firm has merely left behind.
func (n *Node) earlierEntries() ([]protocol.Entry, error) {
	held := n.Network.Signed.Firm(FirmOf(n.Name)).Entry
	remembered, err := n.recall()
	if held == nil || err != nil {
		return nil, err
	}
	earlier := slices.DeleteFunc(remembered.Entries, func(e protocol.Entry) bool {
		rival := slices.ContainsFunc(n.Network.Signed.Signed(held.Name), func(r protocol.Entry) bool { return r.Signature == e.Signature })
		return e.Name != held.Name || e.Identity != held.Identity || e.Serial >= held.Serial || rival
	})
	return earlier[:min(len(earlier), maxEarlier)], nil
}

// FormerPeers returns the nodes that a replica remembers in its ledger's entry and that are no longer listed, each as it last was.
func (n *Node) FormerPeers() (former []*Member, _ error) {
	earlier, err := n.earlierEntries()
	slices.SortStableFunc(earlier, func(a, b protocol.Entry) int { return cmp.Compare(b.Serial, a.Serial) })
	for i := range earlier {
		for _, node := range earlier[i].Nodes {
			if n.Network.Member(node.Name) == nil && !slices.ContainsFunc(former, func(m *Member) bool { return m.Name == node.Name }) {
				former = append(former, new(memberOf(&earlier[i], node, Replica, earlier[i].Name)))
			}
		}
	}
	return former, err
}

const stolenKey = `%s has shown that it holds this node's key: revoke that with "relay keys change --stolen"`

// With returns the node as it is under another directory, which must still list it.
func (n *Node) With(r *directory.Register) *Node {
	next := *n
	held := next.adopt(r)
	if thief := next.Network.thief; thief != "" && (n.Network == nil || thief != n.Network.thief) {
		slog.Error(fmt.Sprintf(stolenKey, thief))
	}
	if held || next.Self() == nil { // A replica may have been removed.
		return &next
	}
	// Its firm may have added the key to its file, and let the news go ahead of the reload.
	if keys, _, err := readKeys(n.Resolve(n.KeyFile)); err == nil {
		next.Keys = keys
	}
	if !next.adopt(r) {
		slog.Error("this node's firm has given it a key that it does not hold, so its peers will refuse it", "key", next.Principal().Key)
	}
	return &next
}

// adopt reports whether the node is listed, with a key that it holds.
func (n *Node) adopt(r *directory.Register) (held bool) {
	n.Network = directoryAt(n.Name, r, n.Network)
	n.Network.addresses = n.Addresses
	n.resolvePrices()
	if n.waitsFor != "" {
		*n = *n.Waiting() // Its firm may have given its standby up.
	}
	if self := n.Principal(); self != nil {
		n.Key, held = n.Holding(self.Key)
	}
	return held
}
