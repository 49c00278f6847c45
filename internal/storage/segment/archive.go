package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An Archive is a folder of volumes. A volume is a folder that never changes, with some closed segments in a row, their
// merged index, and a seal. Its name says what it covers, so volumes can be moved away and back, and several logs' mixed.
//
// Every method may wait for a slow disk, so none is for a core. Only one goroutine at a time may call those that write.
type Archive struct {
	folder
	subject  string
	move     *move                  // Nil unless a volume is half made.
	fold     *fold                  // Likewise.
	unfolded map[string]bool        // The volumes that Fold has passed over.
	beyond   atomic.Pointer[beyond] // Nil unless some are in a store.
	changes  atomic.Uint64
}

// NewArchive touches no file. The subject says whose history it is, and is in every seal.
func NewArchive(disk vfs.FS, dir, subject string) *Archive {
	return &Archive{folder: folder{disk, dir}, subject: subject}
}

// A Volume is what its name says.
type Volume struct {
	Name        string
	After, Last uint64           // Its blocks' numbers are above the one, and up to the other.
	Latest      protocol.Instant // No block is later.
}

const (
	volumeTime = "20060102T150405Z"
	sealFile   = "seal"
)

func volumeName(s *Summary) string {
	return fmt.Sprintf("%s-%d-%d-%08x", s.Latest.Add(time.Second-time.Microsecond).Time().UTC().Format(volumeTime), s.After, s.Last, s.stamp()>>32)
}

// NameAt sorts before the name of each volume that ends at a time or later.
func NameAt(t protocol.Instant) string { return t.Time().UTC().Format(volumeTime) }

func parseVolume(name string) (v Volume, ok bool) {
	var stamp uint32
	date, rest, _ := strings.Cut(original(name), "-")
	at, err := time.Parse(volumeTime, date)
	_, _ = fmt.Sscanf(rest, "%d-%d-%x", &v.After, &v.Last, &stamp)
	v.Name, v.Latest = name, protocol.Instant(at.UnixMicro())
	return v, err == nil && rest == fmt.Sprintf("%d-%d-%08x", v.After, v.Last, stamp)
}

// Volumes lists those that are there now, in order of their beginnings.
func (a *Archive) Volumes() ([]Volume, error) {
	volumes, err := a.volumesHere()
	if b := a.beyond.Load(); b != nil {
		if errors.Is(err, fs.ErrNotExist) { // Nothing has come this way yet.
			err = nil
		}
		volumes, err = append(volumes, b.volumes...), cmp.Or(err, b.err)
		slices.SortFunc(volumes, compareVolumes)
	}
	return slices.Compact(volumes), err
}

func (a *Archive) volumesHere() (volumes []Volume, _ error) {
	names, err := a.disk.List(a.dir)
	for _, name := range names {
		if v, ok := parseVolume(name); ok {
			volumes = append(volumes, v)
		}
	}
	slices.SortFunc(volumes, compareVolumes)
	return volumes, err
}

func compareVolumes(a, b Volume) int {
	return cmp.Or(cmp.Compare(a.After, b.After), strings.Compare(a.Name, b.Name))
}

func (d folder) within(name string) folder { return folder{d.disk, d.path(name)} }

// A seal is a node's word for a volume.
type seal struct {
	Subject string
	First   uint64 // The index of its first segment.
	Summary        // As a merged index has it.
	Files   []sealedFile

	Firm      protocol.Entry // Its identity's word that the key is one of its nodes'.
	Key       protocol.PublicKey
	Signature protocol.Signature
}

type sealedFile struct {
	Name   string
	SHA256 protocol.Hash
}

func init() { wire.Stored[seal]("seal of an archive's volume", 1) }

func (s *seal) Code(c *wire.Coder) {
	c.Fields(&s.Subject, &s.First, &s.Summary, wire.List(&s.Files), &s.Firm, &s.Key, &s.Signature)
}

func (f *sealedFile) Code(c *wire.Coder) { c.Fields(&f.Name, &f.SHA256) }

func (s *seal) statement() protocol.Hash {
	return protocol.Digest("volume", &s.Subject, &s.First, &s.Summary, wire.List(&s.Files), &s.Firm)
}

// A Signer is a node, with its firm's entry and its link key.
type Signer struct {
	Firm *protocol.Entry
	Key  protocol.PrivateKey
	// History tells the subject's present history from another that the firm has begun under the same name, such as a trial.
	// It follows the subject in a seal. Before format 4.2 it did not.
	History string
	// Era, unless empty, follows that in turn, and says after which restore the volume was sealed.
	Era string
	// Lineage, unless nil, has the eras that lead to the present one. What was sealed in any other may be of a history that has branched off.
	Lineage []string
}

// Knows reports whether an era that a seal or an adoption names leads to the present one, as far as the node can tell.
func (s *Signer) Knows(era string) bool { return s.Lineage == nil || slices.Contains(s.Lineage, era) }

const inHistory, inEra = " in the history ", ", era "

func (s *Signer) qualify(subject string) string {
	if s.History == "" {
		return subject
	}
	if s.Era == "" {
		return subject + inHistory + s.History
	}
	return subject + inHistory + s.History + inEra + s.Era
}

// sameSubject reports whether two seals' subjects agree, as far as each goes.
func sameSubject(a, b string) bool {
	a, _, _ = strings.Cut(a, inEra)
	b, _, _ = strings.Cut(b, inEra)
	a, inA, _ := strings.Cut(a, inHistory)
	b, inB, _ := strings.Cut(b, inHistory)
	return a == b && (inA == inB || inA == "" || inB == "")
}

// identity is that of the firm that sealed the volume. If the firm has no signed entry, the node's key stands for itself.
func (s *seal) identity() protocol.PublicKey {
	listed := slices.ContainsFunc(s.Firm.Nodes, func(n protocol.Node) bool { return n.Key == s.Key })
	if listed && s.Firm.Identity.Signed(s.Firm.Statement(), s.Firm.Signature) {
		return s.Firm.Identity
	}
	return s.Key
}

// SameFirm reports whether an entry shows a key to be of this node's firm, or this one has no signed entry.
func (s *Signer) SameFirm(entry *protocol.Entry, key protocol.PublicKey) bool {
	return s.Firm.Signature == protocol.Signature{} || (&seal{Firm: *entry, Key: key}).identity() == s.Firm.Identity
}

// readSeal reads that of a volume's folder, and checks that it is signed, and for a volume of this name.
func (d folder) readSeal(name string) (*seal, error) {
	s, path := new(seal), d.path(sealFile)
	data, err := files.Read(d.disk, path)
	if err != nil {
		return nil, err
	}
	foreign := func(f sealedFile) bool { _, _, _, ours := parseName(f.Name); return !ours }
	switch err := wire.Decode(data, s); {
	case errors.Is(err, wire.ErrTooNew):
		return nil, fmt.Errorf("%s: %w", path, err)
	case err != nil, !s.Key.Signed(s.statement(), s.Signature), slices.ContainsFunc(s.Files, foreign):
		return nil, damaged(path, "does not match its signature")
	case volumeName(&s.Summary) != original(name):
		return nil, damaged(path, "is that of the volume "+volumeName(&s.Summary))
	}
	return s, nil
}

func (a *Archive) ownSeal(d folder, name string, by Signer) (*seal, error) {
	s, err := d.readSeal(name)
	if err == nil && (!sameSubject(s.Subject, a.subject+inHistory+by.History) || !by.SameFirm(&s.Firm, s.Key)) {
		err = damaged(d.dir, "belongs to another history")
	}
	return s, err
}

// CheckSeal refuses a volume of another history, one that nothing ties to this one, or one that another firm has sealed,
// unless this one has no signed entry.
func (a *Archive) CheckSeal(v Volume, reader Signer) error {
	_, err := a.provenSeal(v, reader)
	return err
}

// Open returns a volume that passes CheckSeal, as a log that can only be read, and must be closed.
func (a *Archive) Open(v Volume, reader Signer) (*Log, error) {
	d := a.volume(v.Name)
	s, err := a.provenSeal(v, reader)
	if err != nil {
		return nil, err
	}
	names, err := d.disk.List(d.dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	// Extras are shed from the oldest on.
	end := End{Summary: s.next(), First: s.First, Shed: s.Index + 1}
	if i := slices.IndexFunc(names, isExtra); i >= 0 {
		end.Shed, _, _, _ = parseName(names[i])
	}
	return Open(d.disk, d.dir, end, nil)
}

func isExtra(name string) bool { return strings.HasSuffix(name, extraSuffix) }

// Shed removes the extras of the folder's volumes that end between two times.
func (a *Archive) Shed(from, before protocol.Instant) error {
	volumes, err := a.volumesHere()
	for _, v := range volumes {
		if d := a.within(v.Name); err == nil && from <= v.Latest && v.Latest < before {
			var names []string
			if names, err = files.List(d.disk, d.dir); err == nil { // It may just have left for the store.
				slices.Sort(names)
				err = d.remove(slices.DeleteFunc(names, func(name string) bool { return !isExtra(name) }))
			}
		}
	}
	return err
}
