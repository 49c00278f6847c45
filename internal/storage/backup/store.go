package backup

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/protocol"
)

// In a store nothing can be renamed or replaced. So a backup there is a numbered manifest, which is written last, and names
// the object that has each file. Of two runs at once only one can write the next number, and the other fails.

const (
	manifestsDir, objectsDir = "backups", "files"
	// stageDir, in the data folder, has the copy while it is checked and sent. Most of it is hard links.
	stageDir = "backup-stage"
	// keptManifests is more than one so that a run does not delete what a restore has just begun to fetch.
	keptManifests = 2
)

type manifest struct {
	Format int
	Head   protocol.Head
	Files  []storedFile

	number uint64
}

type storedFile struct {
	file
	Object   string // It begins with the number of the backup that stored it.
	Size     int64
	Identity uint64 // Zero if the file may change.
}

func numbered(number uint64) string { return fmt.Sprintf("%012d", number) }

// checkOwn refuses a prefix that may have been named by mistake, since a backup deletes objects there. A restore only reads.
func checkOwn(s objects.Store) error {
	top, err := s.List("")
	if err == nil && slices.ContainsFunc(top, func(e objects.Entry) bool { return e.Name != manifestsDir && e.Name != objectsDir }) {
		return fmt.Errorf(`%s has something that "relay ledger backup" did not put there: name a prefix of its own`, s.URL())
	}
	return err
}

// manifests returns the names of a store's, in order.
func manifests(s objects.Store) (names []string, _ error) {
	entries, err := s.List(manifestsDir)
	for _, e := range entries {
		if number, err := strconv.ParseUint(e.Name, 10, 64); err == nil && e.Name == numbered(number) {
			names = append(names, e.Name)
		}
	}
	return names, err
}

func readManifest(s objects.Store, name string) (*manifest, error) {
	m, mount := new(manifest), objects.NewMount(vfs.Default, s)
	path := mount.PathJoin(s.URL(), manifestsDir, name)
	text, err := files.Read(mount, path)
	if err != nil {
		return nil, err
	}
	_, unnumbered := fmt.Sscanf(name, "%d", &m.number)
	if json.Unmarshal(text, m) != nil || unnumbered != nil || m.Format != 1 || slices.ContainsFunc(m.Files, func(f storedFile) bool { return !filepath.IsLocal(f.Name) }) {
		return nil, fmt.Errorf("%s is damaged, or is of a later release", path)
	}
	return m, nil
}

// Send is Take for a store. It calls copied once the copy is made, and completes the backup only if that succeeds.
func Send(c *config.Node, s objects.Store, copied func(archive.View) error) (r Result, err error) {
	from, err := replicaOf(c)
	if err != nil {
		return r, err
	}
	stage := filepath.Join(from, stageDir)
	release, err := claim(stage)
	if err != nil {
		return r, err
	}
	next, earlierDir := filepath.Join(stage, nextDir), filepath.Join(stage, "earlier")
	tidy := func() error { return errors.Join(os.RemoveAll(next), os.RemoveAll(earlierDir)) }
	defer func() { err = errors.Join(err, tidy(), release()) }()
	names, err := manifests(s)
	if err = errors.Join(cmp.Or(err, checkOwn(s)), tidy()); err != nil {
		return r, err
	}
	last, earlier := new(manifest), ledger.EarlierBackup{}
	if len(names) > 0 {
		if last, err = readManifest(s, names[len(names)-1]); err == nil {
			earlier.Folder, earlier.Head = earlierDir, last.Head
			err = last.fetch(s, earlierDir, func(name string) bool { return strings.HasPrefix(name, superblock.Name) })
		}
		if err != nil {
			return r, fmt.Errorf("it cannot tell how far the last backup goes, so that is kept: name a new prefix: %w", err)
		}
	}
	copier := newCopier(filepath.Join(from, currentDir), next)
	if copier.links = true; err == nil {
		err = copier.copyWhole()
	}
	if err != nil {
		return r, err
	}
	m := &manifest{Format: 1, number: last.number + 1}
	kept, err := last.keep(s, copier.to, m.number, &r)
	if err != nil {
		return r, err
	}
	earlier.Shares = func(name string) bool { return kept[filepath.Join(historyDir, name)].Object != "" }
	var view archive.View
	if r.Head, m.Head, view, err = ledger.CheckBackup(c, vfs.Default, next, earlier); err != nil {
		return r, fmt.Errorf("checking the copy: %w", err)
	}
	if err := m.send(s, copier.to, kept, &r); err != nil {
		return r, err
	}
	if err := copied(view); err != nil {
		return r, err
	}
	text, err := json.Marshal(m)
	if err == nil {
		err = objects.Keep(s, manifestsDir+"/"+numbered(m.number), bytes.NewReader(text), int64(len(text)))
	}
	if err == nil {
		err = stillLatest(s, m.number)
	}
	if errors.Is(err, objects.ErrDiffers) {
		err = fmt.Errorf("another backup has been made in %s meanwhile, and this one is given up", s.URL())
	}
	if err == nil {
		r.Unpruned = prune(s, names[:max(len(names)+1-keptManifests, 0)], m, last)
	}
	return r, err
}

// stillLatest returns ErrDiffers if a manifest follows ours. Our number may then have been free only because another's was pruned,
// and the later backups would rest on objects that ours does not name.
func stillLatest(s objects.Store, number uint64) error {
	names, err := manifests(s)
	if err == nil && slices.ContainsFunc(names, func(name string) bool { return name > numbered(number) }) {
		return objects.ErrDiffers
	}
	return err
}

// identity tells a file from any other, as copier.put does: by its name, its size, its time of change and its ends.
func identity(dir, name string) (id uint64, size int64, _ error) {
	f, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return 0, 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, 0, err
	} else if size = info.Size(); !immutable(name) {
		return 0, size, nil
	}
	hash, n := xxhash.New(), min(size, 4<<10)
	fmt.Fprintln(hash, name, size, info.ModTime().UnixNano())
	_, err = io.Copy(hash, io.MultiReader(io.NewSectionReader(f, 0, n), io.NewSectionReader(f, size-n, n)))
	return hash.Sum64(), size, err
}

// keep returns the files of a copy that this backup has already, and the store still has. It reads a share of them back, as scrub does.
func (m *manifest) keep(s objects.Store, dir string, number uint64, r *Result) (kept map[string]storedFile, _ error) {
	entries, err := s.List(objectsDir)
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, e := range entries {
		sizes[e.Name] = e.Size
	}
	var total, read int64
	same := slices.DeleteFunc(slices.Clone(m.Files), func(f storedFile) bool {
		id, _, err := identity(dir, f.Name)
		total += f.Size
		return err != nil || id == 0 || id != f.Identity
	})
	slices.SortStableFunc(same, func(a, b storedFile) int { return cmp.Compare(a.Read, b.Read) })
	kept = map[string]storedFile{}
	for _, f := range same {
		size, sound := sizes[f.Object]
		if sound = sound && size == f.Size; sound && read < max(leastScrubbed, total/scrubRuns) {
			sum := xxhash.New()
			if err := f.read(s, sum); err != nil {
				return nil, err
			}
			sound, read, f.Read = sum.Sum64() == f.Sum, read+f.Size, number
		} else if sound {
			r.Unread += f.Size
		}
		if sound {
			kept[f.Name] = f
		} else {
			r.Damaged = append(r.Damaged, f.Name)
		}
	}
	return kept, nil
}

func (f storedFile) read(s objects.Store, to io.Writer) error {
	room := make([]byte, min(f.Size, 4<<20))
	for at := int64(0); at < f.Size; at += int64(len(room)) {
		room = room[:min(int64(len(room)), f.Size-at)]
		if err := s.ReadAt(objectsDir+"/"+f.Object, room, at); err != nil {
			return fmt.Errorf("reading %s: %w", f.Name, err)
		}
		if _, err := to.Write(room); err != nil {
			return err
		}
	}
	return nil
}

// send stores the files of a checked copy that are not kept, and lists them all. A run that was cut short is not sent again.
func (m *manifest) send(s objects.Store, dir string, kept map[string]storedFile, r *Result) error {
	sums := map[string]file{}
	for name, f := range kept {
		sums[name] = f.file
	}
	err := writeHead(dir, m.Head, sums, m.number)
	head, unread := readHead(dir)
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	for _, one := range append(head.Files, file{Name: headFile}) {
		f, had := kept[one.Name]
		if had {
			m.Files, r.Kept = append(m.Files, f), r.Kept+f.Size
			continue
		}
		if f.Identity, f.Size, err = identity(dir, one.Name); err != nil {
			return err
		}
		f.file, f.Object = one, fmt.Sprintf("%s-%016x", numbered(m.number), f.Identity)
		if err = objects.ErrDiffers; f.Identity != 0 {
			err = objects.KeepFile(s, objectsDir+"/"+f.Object, vfs.Default, filepath.Join(dir, f.Name))
		}
		if errors.Is(err, objects.ErrDiffers) {
			f.Object = numbered(m.number) + "-" + rand.Text()
			err = objects.KeepFile(s, objectsDir+"/"+f.Object, vfs.Default, filepath.Join(dir, f.Name))
		}
		if err != nil {
			return err
		}
		m.Files, r.Copied = append(m.Files, f), r.Copied+f.Size
	}
	return nil
}

// prune deletes some old manifests, and the objects that the two latest do not name. It leaves those of any later run.
func prune(s objects.Store, old []string, latest, before *manifest) error {
	for _, name := range old {
		if err := s.Remove(manifestsDir + "/" + name); err != nil {
			return err
		}
	}
	needed := map[string]bool{}
	for _, f := range slices.Concat(latest.Files, before.Files) {
		needed[f.Object] = true
	}
	entries, err := s.List(objectsDir)
	for _, e := range entries {
		if err == nil && !needed[e.Name] && e.Name < numbered(latest.number+1) {
			err = s.Remove(objectsDir + "/" + e.Name)
		}
	}
	return err
}

// Fetch makes a new folder into the latest backup in a store, as Take would have left it. It does not check that.
func Fetch(s objects.Store, folder string) error {
	names, err := manifests(s)
	if err != nil {
		return err
	} else if len(names) == 0 {
		return fmt.Errorf("%s has no backup of a ledger", s.URL())
	}
	m, err := readManifest(s, names[len(names)-1])
	if err != nil {
		return err
	}
	return m.fetch(s, folder, func(string) bool { return true })
}

// fetch leaves out a file that the store has lost, and cuts one short that it has, so that a restore can weigh the damage.
func (m *manifest) fetch(s objects.Store, folder string, wanted func(name string) bool) error {
	dir := filepath.Join(folder, currentDir)
	if err := os.MkdirAll(filepath.Join(dir, keysDir), 0o700); err != nil {
		return err
	}
	for _, f := range m.Files {
		if !wanted(f.Name) {
			continue
		}
		target, err := os.OpenFile(filepath.Join(dir, f.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		switch err = f.read(s, target); {
		case errors.Is(err, fs.ErrNotExist):
			err = os.Remove(target.Name())
		case errors.Is(err, io.ErrUnexpectedEOF):
			err = nil
		}
		if err = errors.Join(err, target.Close()); err != nil {
			return err
		}
	}
	return nil
}
