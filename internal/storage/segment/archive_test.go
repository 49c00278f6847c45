package segment

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const archiveDir = "/archive"

func signerOf(firm byte) Signer {
	identity, key := protocol.KeyFromSeed([32]byte{firm}), protocol.KeyFromSeed([32]byte{firm, 1})
	e := &protocol.Entry{Identity: identity.Public(), Nodes: []protocol.Node{{Name: "a", Key: key.Public()}}}
	e.Signature = identity.Sign(e.Statement())
	return Signer{Firm: e, Key: key}
}

var (
	signer  = signerOf(1)
	trusted = Expected{Trusted: []protocol.PublicKey{signer.Firm.Identity}}
)

func newArchive(disk vfs.FS) *Archive {
	check(errors.Join(disk.MkdirAll(archiveDir, 0o700), files.SyncDir(disk, "/")))
	return NewArchive(disk, archiveDir, "test")
}

// turn adds blocks, archives those that are some numbers old, and flushes.
func (m *model) turn(a *Archive, by Signer, horizon uint64) End {
	m.add(3, 4)
	for must(a.Take(m.Log, m.Last()-min(m.Last(), horizon), by)) {
	}
	m.Release()
	return must(m.Flush()())
}

// compareAll wants each block in the log or in a volume.
func (m *model) compareAll(t *testing.T, a *Archive) {
	t.Helper()
	part := func(l *Log, after, last uint64) {
		blocks := slices.DeleteFunc(slices.Clone(m.blocks), func(b Block) bool { return b.Number <= after || b.Number > last })
		if len(blocks) > 0 {
			check((&model{l, blocks, m.random}).compare(t))
		}
	}
	part(m.Log, m.From(), m.Last())
	for _, v := range must(a.Volumes()) {
		l := must(a.Open(v, signer))
		part(l, v.After, v.Last)
		l.Close()
	}
	want := trusted
	want.Through = m.From()
	must(VerifyArchive(a.disk, []string{a.dir}, want))
}

func TestALogThatArchivesStaysSmallAndLosesNothing(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	m, a, most := newModel(disk, 1, 250), newArchive(disk), 0
	m.SetLimits(Limits{Bytes: 250, Horizon: 400 * time.Microsecond})
	for turn := range 400 {
		end := m.turn(a, signer, 400)
		if turn%50 == 49 {
			m = m.reopen(disk, end)
		}
		most = max(most, len(must(disk.List(dir))))
	}
	m.compareAll(t, a)
	found := must(VerifyArchive(disk, []string{archiveDir}, trusted))
	if most > 200 || m.first < 250 || found.Chains != 1 || found.Volumes > int(m.first)/4 {
		t.Errorf("it had %d files at once, and %d segments have left as %+v", most, m.first, found)
	}
	if r := must(VerifyRest(disk, dir, keysIn, nil)); r.After == 0 || r.After > m.From() {
		t.Errorf("what is left is reported as %+v", r)
	}
}

func TestThePowerIsCutAtEachStepOfArchiving(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	type cut struct {
		disk *vfs.MemFS
		end  End
	}
	for _, horizon := range []uint64{0, 55} { // Segments leave as soon as they may, or eight together.
		var cuts []cut
		var stored End
		disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
		newArchive(disk)
		cutting := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && stored.Last >= 3*horizon/2 {
				cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(cuts) % 3 * 50, RNG: random}), stored})
			}
			return nil
		}))
		m, a := newModel(cutting, 1, 250), NewArchive(cutting, archiveDir, "test")
		for stored.First < 3 {
			stored = m.turn(a, signer, horizon)
		}
		stored = m.turn(a, signer, horizon)
		for _, c := range cuts {
			after, a := m.reopen(c.disk, c.end), NewArchive(c.disk, archiveDir, "test")
			after.compareAll(t, a)
			for range 3 {
				after.turn(a, signer, 0)
			}
			after.compareAll(t, a)
		}
	}
}

func TestNothingLeavesForAnArchiveThatIsFullOrMissing(t *testing.T) {
	t.Parallel()
	mem, failAt := vfs.NewMem(), -1
	disk := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return syscall.EXDEV
		}
		if strings.HasPrefix(op.Path, archiveDir) && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			if failAt--; failAt == -1 {
				return syscall.ENOSPC
			}
		}
		return nil
	}))
	m, a := newModel(disk, 1, 250), NewArchive(disk, archiveDir, "test")
	for range 12 {
		m.turn(a, signer, 1000)
	}
	try := func() (err error) {
		for more := true; more; {
			more, err = a.Take(m.Log, m.after(fanIn), signer)
		}
		if m.Release(); errors.Is(err, ErrDamaged) || (err == nil) != (m.From() > 0) {
			t.Fatalf("after %v, the blocks up to %d have left", err, m.From())
		}
		return err
	}
	if try() == nil {
		t.Fatal("it has made the archive's folder")
	}
	newArchive(mem)
	for n := 0; ; n++ {
		if failAt = n; try() == nil {
			break
		}
	}
	failAt = -1
	m.compareAll(t, a)
}

func flip(disk vfs.FS, path string, at func(size int) int) {
	data := must(files.Read(disk, path))
	data[at(len(data))] ^= 1
	check(files.Replace(disk, path, data))
}

func TestDamageIsNotSealed(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{closedSuffix, extraSuffix} {
		for _, at := range []func(int) int{func(int) int { return 5 }, func(size int) int { return size / 2 }} {
			disk := vfs.NewMem()
			m, a := newModel(disk, 1, 250), newArchive(disk)
			for range 5 {
				m.turn(a, signer, 1000)
			}
			flip(disk, m.path(m.name(0, suffix)), at)
			if _, err := a.Take(m.Log, m.Last(), signer); !errors.Is(err, ErrDamaged) {
				t.Errorf("with a bad bit in %s: %v", suffix, err)
			}
		}
	}
}

func TestVerifyingAnArchiveFindsAChangedMissingOrSwappedFile(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	build := func(seed uint64, by Signer) *vfs.MemFS {
		disk := vfs.NewCrashableMem()
		m, a := newModel(disk, seed, 250), newArchive(disk)
		for m.first < 3*fanIn {
			m.turn(a, by, 70)
		}
		return disk
	}
	sound := build(1, signer)
	volumes, want := must(newArchive(sound).Volumes()), trusted
	want.Through = volumes[len(volumes)-1].Last
	finds := func(named string, harm func(disk vfs.FS)) {
		t.Helper()
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		harm(disk)
		if _, err := VerifyArchive(disk, []string{archiveDir}, want); err == nil || !strings.Contains(err.Error(), named) {
			t.Errorf("it should name %q, and says %v", named, err)
		}
	}
	for i, v := range volumes {
		in, other := archiveDir+"/"+v.Name, archiveDir+"/"+volumes[(i+1)%len(volumes)].Name
		names := must(sound.List(in))
		for j, name := range names {
			path := in + "/" + name
			finds(path, func(disk vfs.FS) { flip(disk, path, func(size int) int { return size / 2 }) })
			finds(path, func(disk vfs.FS) { check(disk.Remove(path)) })
			finds(path, func(disk vfs.FS) {
				check(files.Replace(disk, path, must(files.Read(disk, in+"/"+names[(j+1)%len(names)]))))
			})
		}
		finds("missing", func(disk vfs.FS) { check(disk.RemoveAll(in)) })
		finds("is that of the volume", func(disk vfs.FS) {
			check(errors.Join(disk.Rename(in, "/x"), disk.Rename(other, in), disk.Rename("/x", other)))
		})
	}
	if _, err := VerifyArchive(build(1, signerOf(2)), []string{archiveDir}, want); err == nil {
		t.Error("a stranger's archive is taken")
	}
	if _, err := VerifyArchive(build(1, Signer{Firm: signer.Firm, Key: signerOf(2).Key}), []string{archiveDir}, want); err == nil {
		t.Error("a stranger's archive is taken, with the firm's entry")
	}
	check(errors.Join(sound.MkdirAll("/cold", 0o700), sound.Rename(archiveDir+"/"+volumes[1].Name, "/cold/"+volumes[1].Name)))
	if found := must(VerifyArchive(sound, []string{archiveDir, "/cold"}, want)); found.Chains != 1 {
		t.Errorf("with a volume moved, it finds %+v", found)
	}
}

func TestAHoleIsNeitherMergedNorArchived(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	m, a := newModel(disk, 1, 250), newArchive(disk)
	m.add(7, 4)
	before := m.Last()
	m.Skip(500)
	if check(m.Drop(before)); m.From() != 0 {
		t.Fatal("a hole outlasts its segment")
	}
	m.Skip(1000)
	for range 20 {
		m = m.reopen(disk, m.turn(a, signer, 10_000))
	}
	if m.From() != 1000 {
		t.Fatalf("the log begins after %d", m.From())
	}
	m.turn(a, signer, 0)
	covered := uint64(0)
	for _, v := range must(a.Volumes()) {
		covered += v.Last - v.After
	}
	if covered != m.From()-1000+before {
		t.Errorf("the volumes are %v", must(a.Volumes()))
	}
}

func TestADamagedVolumeCanBeReplacedTwice(t *testing.T) {
	a := NewArchive(vfs.Default, t.TempDir(), "")
	for range 3 {
		next := a.within(".next")
		if err := errors.Join(a.begin(next), files.Touch(a.disk, next.path(sealFile)), a.finish(next, "volume")); err != nil {
			t.Fatal(err)
		}
	}
}

func TestARevokedSealerIsNamedAsItMustBeTrusted(t *testing.T) {
	m, successor := newModel(vfs.NewMem(), 1, 500), signerOf(1)
	a := newArchive(m.disk)
	successor.Key = protocol.KeyFromSeed([32]byte{9})
	successor.Firm.Nodes[0].Key, successor.Firm.Revocations = successor.Key.Public(), []protocol.Revocation{{Key: signer.Key.Public().Key()}}
	successor.Firm.Signature = protocol.KeyFromSeed([32]byte{1}).Sign(successor.Firm.Statement())
	for _, by := range []Signer{signer, successor} {
		for range 30 {
			m.turn(a, by, 10)
		}
	}
	if _, err := VerifyArchive(m.disk, []string{archiveDir}, trusted); err == nil || !strings.Contains(err.Error(), signer.Key.Public().String()) {
		t.Error(err)
	}
}

func TestAVolumeThatIsMadeAgainAfterARestoreNamesTheNewEra(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	a, by := newArchive(disk), signer
	by.History = "first"
	for _, by.Era = range []string{"", "second"} {
		check(disk.RemoveAll(dir))
		m := newModel(disk, 1, 250)
		for m.turn(a, by, 0).First < 3 {
		}
		m.compareAll(t, a)
		for _, v := range must(a.Volumes()) {
			if p, err := a.ProvenanceOf(v, by); p.Era != by.Era || !p.Named || err != nil {
				t.Errorf("%s names the era %q and not %q: %v", v.Name, p.Era, by.Era, err)
			}
		}
	}
}
