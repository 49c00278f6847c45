package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// A seal says in which history and era its volume was made, unless it is from before format 4.2. What has been found out
// about a volume since is in a hidden folder of the archive, with a file for each. So it outlasts a trip to tape.
const adoptedFolder = ".adopted"

// ErrUnproven is the error for a volume whose seal names no history, or an era that is not in the reader's lineage, and that has not been adopted.
var ErrUnproven = errors.New("nothing ties it to this history")

// An Adoption says that a volume is of some history, and is as good as one that was sealed in an era of that, unless Era is empty.
type Adoption struct {
	History, Era string
	Vouched      bool // It rests on the operator's word alone.
}

const adoptionFormat = "history %q era %q vouched %t\n"

// Adopt replaces any earlier adoption of a volume. Any goroutine or process may call it.
func (a *Archive) Adopt(volume string, how Adoption) error {
	if _, ok := parseVolume(volume); !ok {
		return fmt.Errorf("%q is not the name of a volume", volume)
	}
	d := a.within(adoptedFolder)
	if err := files.MakeDir(d.disk, d.dir); err != nil {
		return err
	}
	return files.Replace(d.disk, d.path(original(volume)), fmt.Appendf(nil, adoptionFormat, how.History, how.Era, how.Vouched))
}

// readAdoption returns nil if a volume has none, in the archive or with its stored copy.
func (a *Archive) readAdoption(volume string) ([]byte, error) {
	text, err := files.Read(a.disk, a.within(adoptedFolder).path(original(volume)))
	if d := a.volume(volume); errors.Is(err, fs.ErrNotExist) && IsCopy(volume) {
		text, err = files.Read(d.disk, d.path(adoptionFile))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

// adoption is zero if a volume has none that is sound, and for a history.
func (a *Archive) adoption(volume, history string) (how Adoption, _ error) {
	text, err := a.readAdoption(volume)
	if err != nil {
		return how, err
	}
	if _, err := fmt.Sscanf(string(text), adoptionFormat, &how.History, &how.Era, &how.Vouched); err != nil || how.History != history {
		return Adoption{}, nil
	}
	return how, nil
}

func (a *Archive) provenSeal(v Volume, reader Signer) (*seal, error) {
	s, err := a.ownSeal(a.volume(v.Name), v.Name, reader)
	if err != nil {
		return s, err
	}
	_, era, restored := strings.Cut(s.Subject, inEra)
	foreign := restored && !reader.Knows(era)
	if !foreign && strings.Contains(s.Subject, inHistory) {
		return s, nil
	}
	how, err := a.adoption(v.Name, reader.History)
	if err == nil && (how.History != reader.History || foreign && !reader.Knows(how.Era)) {
		err = fmt.Errorf("%s: %w", a.path(v.Name), ErrUnproven)
	}
	return s, err
}

// A Provenance is what a volume's seal and its adoption say of it.
type Provenance struct {
	Previous, Digest protocol.Hash // Of the chain of frames, before it and with it.
	Subject          string        // With its history and its era.
	Named            bool          // Its seal names the history,
	Era              string        // and perhaps an era.
	Adopted          Adoption
}

// ProvenanceOf fails as CheckSeal does, but never with ErrUnproven.
func (a *Archive) ProvenanceOf(v Volume, reader Signer) (p Provenance, _ error) {
	s, err := a.ownSeal(a.volume(v.Name), v.Name, reader)
	if err != nil {
		return p, err
	}
	p = Provenance{Previous: s.Previous, Digest: s.Digest, Subject: s.Subject, Named: strings.Contains(s.Subject, inHistory)}
	_, p.Era, _ = strings.Cut(s.Subject, inEra)
	p.Adopted, err = a.adoption(v.Name, reader.History)
	return p, err
}

// Ancestors returns the digests at which the volume before a log's first segment ends, and those that it may have made since.
// It leaves out those from a damaged segment back.
func (l *Log) Ancestors() ([]protocol.Hash, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.openAll(0); err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	digests := []protocol.Hash{l.parts[0].Previous}
	for _, r := range l.runs {
		if r.file != nil {
			digests = append(digests, r.file.Previous)
		}
	}
	return digests, nil
}
