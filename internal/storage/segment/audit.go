package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// Expected is all that the verifier of an archive knows beforehand.
type Expected struct {
	Trusted        []protocol.PublicKey // Identities, or nodes' own keys.
	After, Through uint64               // The archive must have all the blocks above the one, and at least up to the other.
	Shed           protocol.Instant     // A volume that ends before this may have lost its extras.
}

// Findings describe an archive that is sound.
type Findings struct {
	Subject          string
	Volumes          int
	After, Last      uint64
	Earliest, Latest protocol.Instant
	// Chains counts the volumes that follow no other by its digest. Each log that the volumes came from begins one, as does each hole.
	Chains int
}

// VerifyArchive reads every file of the volumes in some folders, which it takes together. It returns the first fault, which names the file.
func VerifyArchive(disk vfs.FS, dirs []string, want Expected) (found Findings, _ error) {
	type placed struct {
		Volume
		folder
	}
	var all []placed
	for _, dir := range dirs {
		a := NewArchive(disk, dir, "")
		volumes, err := a.Volumes()
		if err != nil {
			return found, err
		}
		for _, v := range volumes {
			all = append(all, placed{v, a.within(v.Name)})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return compareVolumes(a.Volume, b.Volume) })
	digests, signed, revoked := map[protocol.Hash]bool{}, map[protocol.Key]string{}, map[protocol.Key]bool{}
	found.Last = want.After
	for _, v := range all {
		s, err := v.readSeal(v.Name)
		if errors.Is(err, fs.ErrNotExist) && IsCopy(v.Name) {
			continue // Its upload has not ended. If it has lost its seal instead, that leaves a gap.
		} else if err != nil {
			return found, err
		}
		if found.Volumes++; found.Volumes == 1 {
			found.Subject, found.After, found.Earliest = s.Subject, s.After, s.Earliest
		}
		switch {
		case !slices.Contains(want.Trusted, s.Key) && !slices.Contains(want.Trusted, s.identity()):
			err = fmt.Errorf("%s is sealed by %v, which is not trusted", v.dir, s.identity())
		case !sameSubject(s.Subject, found.Subject):
			err = fmt.Errorf("%s is of %s, and the volumes before it are of %s", v.dir, s.Subject, found.Subject)
		case s.After > found.Last:
			err = fmt.Errorf("a volume is missing before %s: none has the numbers from %d to %d", v.dir, found.Last+1, s.After)
		default:
			err = v.checkFiles(s, v.Latest < want.Shed)
		}
		if err != nil {
			return found, err
		}
		found.Subject, _, _ = strings.Cut(max(found.Subject, s.Subject), inEra) // The one that names its history.
		if !digests[s.Previous] && !digests[s.Digest] {
			found.Chains++
		}
		if !slices.Contains(want.Trusted, s.Key) {
			signed[s.Key.Key()] = v.dir
		}
		for _, r := range s.Firm.Revocations {
			revoked[r.Key] = true
		}
		digests[s.Digest], found.Last, found.Latest = true, max(found.Last, s.Last), max(found.Latest, s.Latest)
	}
	for key := range revoked {
		if dir := signed[key]; dir != "" { // A thief could have given it any date.
			return found, fmt.Errorf("%s is sealed by %v, which its firm has revoked: trust that key itself, if you know that no thief had the archive", dir, protocol.PublicKey(key.Value))
		}
	}
	if found.Last < want.Through {
		return found, fmt.Errorf("the last volumes are missing: none has the numbers from %d to %d", found.Last+1, want.Through)
	}
	return found, nil
}
