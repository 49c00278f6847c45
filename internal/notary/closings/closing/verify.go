package closing

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// A Report is what Verify has found of one committee.
type Report struct {
	Committee protocol.CommitteeID
	Span
	Closings, Executed int
}

// A verifier has the payments that executed in each closing that it has checked.
type verifier struct {
	disk    vfs.FS
	trusted []protocol.PublicKey
	found   map[protocol.CommitteeID]map[Span]int
}

// Verify reads every closing under some folders. It names the first that is damaged, misplaced, or sealed by a committee
// with an identity that is not trusted, or else the first that is missing after an instant.
func Verify(disk vfs.FS, folders []string, trusted []protocol.PublicKey, after protocol.Instant) (reports []Report, err error) {
	v := verifier{disk, trusted, map[protocol.CommitteeID]map[Span]int{}}
	for _, folder := range folders {
		if err := v.walk(folder); err != nil {
			return nil, err
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(v.found), protocol.CommitteeID.Compare) {
		spans := slices.SortedFunc(maps.Keys(v.found[id]), func(a, b Span) int { return cmp.Compare(a.From, b.From) })
		r := Report{Committee: id, Span: Span{From: spans[0].From}}
		for _, span := range spans {
			if span.From < r.Until {
				return nil, fmt.Errorf("committee %s has sealed two closings that overlap, of which one is %s", id, span.name())
			} else if span.From > max(r.Until, after) {
				return nil, fmt.Errorf("committee %s: the closings from %d to %d are missing, before %s", id, r.Until, span.From, span.name())
			}
			r.Until, r.Closings, r.Executed = span.Until, r.Closings+1, r.Executed+v.found[id][span]
		}
		reports = append(reports, r)
	}
	return reports, nil
}

// Reach names a committee whose last closings are missing, or is nil. Those that have no deadline of their own must reach the usual one.
func Reach(reports []Report, usual protocol.Instant, own map[protocol.CommitteeID]protocol.Instant) error {
	for _, id := range slices.SortedFunc(maps.Keys(own), protocol.CommitteeID.Compare) {
		if !slices.ContainsFunc(reports, func(r Report) bool { return r.Committee == id }) {
			return fmt.Errorf("committee %s: all its closings are missing", id)
		}
	}
	for _, r := range reports {
		if through := cmp.Or(own[r.Committee], usual); r.Until < through {
			return fmt.Errorf("committee %s: no closing reaches %d, so the last are missing, unless it had no later payment", r.Committee, through)
		}
	}
	return nil
}

func (v verifier) walk(path string) error {
	info, err := v.disk.Stat(path)
	if err != nil || !info.IsDir() && !strings.HasSuffix(path, Suffix) {
		return err
	} else if !info.IsDir() {
		return useFile(v.disk, path, func(file io.ReaderAt, size int64) error { return v.check(path, file, size) })
	}
	names, err := v.disk.List(path)
	slices.Sort(names)
	for i := 0; i < len(names) && err == nil; i++ {
		if err = v.walk(v.disk.PathJoin(path, names[i])); errors.Is(err, fs.ErrNotExist) && v.gone(path, names[i]) {
			err = nil
		}
	}
	return err
}

// gone reports whether a name has left a folder since that was listed, as a running node's unfinished files do. A broken link has not.
func (v verifier) gone(folder, name string) bool {
	names, err := v.disk.List(folder)
	return err == nil && !slices.Contains(names, name)
}

func (v verifier) check(path string, file io.ReaderAt, size int64) error {
	r, err := Read(file, size)
	if err != nil {
		return err
	}
	id, folder := r.Seal.Committee, new(protocol.CommitteeID)
	if folder.UnmarshalText([]byte(v.disk.PathBase(v.disk.PathDir(v.disk.PathDir(path))))) == nil {
		id = *folder
	}
	named, _ := spanNamed(v.disk.PathBase(path))
	if err := r.Is(id, named); err != nil {
		return err
	}
	for _, identity := range r.Committee.Identities() {
		if !slices.Contains(v.trusted, identity) {
			return fmt.Errorf("its committee has the identity %s, which is not trusted", identity)
		}
	}
	if v.found[id] == nil {
		v.found[id] = map[Span]int{}
	}
	v.found[id][r.Span], err = r.Check()
	return err
}
