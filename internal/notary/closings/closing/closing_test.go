package closing

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
)

var key = protocol.KeyFromSeed(protocol.Hash{1})

func charter() *protocol.Charter {
	return &protocol.Charter{
		Committee: protocol.Committee{Members: firms.Members(key.Public())},
		Grants:    []protocol.Grant{*firms.Entry(key, key.Public()).GrantOf(protocol.Signing, key.Public().Key(), protocol.Never)},
	}
}

func draw(span Span, history protocol.Hash, executed []Executed) *Draft {
	slices.SortFunc(executed, func(a, b Executed) int { return a.Compare(b.Rank) })
	return must(Draw(charter(), span, 1, history, func(protocol.Rank) ([]Executed, bool, error) { return executed, false, nil }, func(float64) {}))
}

func signed(d *Draft, statement protocol.Hash) []byte {
	var file bytes.Buffer
	must(d.Sealed([]protocol.Vote{{Signature: key.Sign(statement)}}).WriteTo(&file))
	return file.Bytes()
}

func sealed(span Span, executed []Executed) []byte {
	d := draw(span, protocol.Hash{1}, executed)
	return signed(d, d.Statement)
}

// payments have deadlines from 1 to 100, and are accepted in batches.
func payments(n, batch int) (all []Executed) {
	for len(all) < n {
		var leaves []protocol.Hash
		for i := len(all); i < min(len(all)+batch, n); i++ {
			leaves = append(leaves, protocol.Digest("test", &i))
		}
		for i, proof := range key.SignAll("test", leaves) {
			rank := protocol.Rank{Deadline: protocol.Instant(1 + 100*len(all)/n), Payment: protocol.PaymentID(protocol.Digest("test", &leaves[i]))}
			all = append(all, Executed{rank, proof})
		}
	}
	return all
}

func TestAClosingProvesEachVerdictAndNeverTheOther(t *testing.T) {
	for _, n := range []int{0, 1, blockPayments - 1, blockPayments, blockPayments + 1, 3 * blockPayments} {
		all := payments(2*n+1, 16)
		var executed []Executed
		for i := 1; i < len(all); i += 2 {
			executed = append(executed, all[i])
		}
		file := sealed(Span{0, 100}, executed)
		r := must(Read(bytes.NewReader(file), int64(len(file))))
		for i, p := range all {
			leaf := must(r.Prove(p.Rank))
			if root, ok := leaf.Verdict().Root(p.Deadline, leaf.Path); !ok || root != r.top.Root() || leaf.Execute != (i%2 == 1) {
				t.Fatalf("of %d, payment %d has %+v", n, i, leaf)
			}
			if gap, _, carried := protocol.GapIn(leaf.Path); carried && slices.ContainsFunc(executed, func(e Executed) bool { return gap.Covers(e.Rank) }) {
				t.Fatalf("of %d, a gap covers one that executed", n)
			}
			if leaf.Execute && leaf.Acceptance.Signature != p.Acceptance.Signature {
				t.Fatalf("of %d, payment %d has another's acceptance", n, i)
			}
		}
	}
}

func TestAPaymentTakesUnder200BytesInAnyBatch(t *testing.T) {
	const n = 2 * blockPayments
	for _, batch := range []int{1, 4, 32, protocol.MaxAnswers} {
		size := len(sealed(Span{0, 100}, payments(n, batch))) / n
		if t.Logf("%d bytes in batches of %d", size, batch); size >= 200 {
			t.Fail()
		}
	}
}

func TestEveryByteOfAClosingIsChecked(t *testing.T) {
	file, id := sealed(Span{0, 100}, payments(3, 2)), charter().Committee.ID()
	for i := range file {
		if file[i] ^= 1; Check(bytes.NewReader(file), int64(len(file)), id, Span{0, 100}) == nil {
			t.Fatalf("byte %d is not", i)
		}
		file[i] ^= 1
	}
	// A forger mends the checksums too.
	genuine, changed := draw(Span{0, 100}, protocol.Hash{}, payments(3, 2)), payments(3, 2)
	changed[0].Acceptance.Signature[0]++
	forged := draw(Span{0, 100}, protocol.Hash{}, changed)
	forged.Blocks[0].Root = genuine.Blocks[0].Root
	file = signed(forged, genuine.Statement)
	if Check(bytes.NewReader(file), int64(len(file)), id, Span{0, 100}) == nil {
		t.Error("an acceptance can be changed")
	}
}

func TestVerifyNamesWhatIsWrongWithAnArchive(t *testing.T) {
	id, spans := charter().Committee.ID(), []Span{{0, 100}, {100, 200}, {200, protocol.Never}}
	for want, harm := range map[string]func(Shelf) error{
		"":                            func(Shelf) error { return nil },
		"from 0 to 100 are missing":   func(s Shelf) error { return s.Disk.Remove(s.path(s.Archive, id, spans[0])) },
		"from 100 to 200 are missing": func(s Shelf) error { return s.Disk.Remove(s.path(s.Hand, id, spans[1])) },
		"it is really":                func(s Shelf) error { return s.Put(id, spans[1], bytes.NewReader(sealed(spans[2], nil))) },
		"wrong length":                func(s Shelf) error { return s.Put(id, spans[1], bytes.NewReader(append(sealed(spans[1], nil), 0))) },
	} {
		s := Shelf{Disk: vfs.NewMem(), Hand: "/hand", Archive: "/archive"}
		for _, span := range spans {
			must(0, s.Put(id, span, bytes.NewReader(sealed(span, nil))))
		}
		must(0, s.Move(150))
		must(0, harm(s))
		reports, err := Verify(s.Disk, []string{s.Archive, s.Hand}, []protocol.PublicKey{key.Public()}, 0)
		if want == "" && (err != nil || reports[0].Closings != 3) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("want %q, got %v and %v", want, reports, err)
		}
		if _, err := Verify(s.Disk, []string{s.Hand}, []protocol.PublicKey{{1}}, protocol.Never); err == nil {
			t.Error("a stranger's closings pass")
		}
	}
}

func TestAnArchiveVerifiesWhileItsNodeRenamesAFile(t *testing.T) {
	s, span := Shelf{Disk: vfs.NewMem(), Hand: "/archive", Archive: "/archive"}, Span{0, 100}
	must(0, s.Put(charter().Committee.ID(), span, bytes.NewReader(sealed(span, nil))))
	must(0, must(s.Disk.Create("/archive/mark.new", vfs.WriteCategoryUnspecified)).Close())
	busy := errorfs.Wrap(s.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == "/archive/mark.new" {
			return s.Disk.Rename(op.Path, "/archive/mark")
		}
		return nil
	}))
	if reports, err := Verify(busy, []string{s.Archive}, []protocol.PublicKey{key.Public()}, 0); err != nil || len(reports) != 1 {
		t.Errorf("got %v and %v", reports, err)
	}
}

func BenchmarkDraw(b *testing.B) {
	all := payments(1<<15, 16)
	for b.Loop() {
		draw(Span{0, 100}, protocol.Hash{}, slices.Clone(all))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(all)), "ns/payment")
}

func TestEveryCommitteeMustReachTheDeadlineThatIsAskedFor(t *testing.T) {
	older, newer, absent := protocol.CommitteeID{1}, protocol.CommitteeID{2}, protocol.CommitteeID{3}
	reports := []Report{{Committee: older, Span: Span{0, 100}}, {Committee: newer, Span: Span{0, protocol.Never}}}
	for _, own := range []map[protocol.CommitteeID]protocol.Instant{nil, {older: 101}, {older: 100, absent: 1}} {
		if Reach(reports, 200, own) == nil {
			t.Errorf("it passes with %v", own)
		}
	}
	if err := Reach(reports, 200, map[protocol.CommitteeID]protocol.Instant{older: 100}); err != nil {
		t.Error(err)
	}
}

func TestAGatheredClosingIsKeptOnlyIfItIsSound(t *testing.T) {
	s, id, span := Shelf{Disk: vfs.NewMem(), Hand: "/hand", Archive: "/archive"}, charter().Committee.ID(), Span{0, 100}
	file := sealed(span, payments(600, 2))
	for _, sound := range []bool{false, true} {
		file[len(file)-9] ^= 1
		must(0, s.Gather(0, make([]byte, 2*len(file)))) // A copy that was given up.
		must(0, s.Gather(0, file[:1000]))
		must(0, s.Gather(1000, file[1000:]))
		flaw := must(s.PutGathered(id, span))
		if _, err := s.Sound(id, span); sound != (flaw == nil) || sound != (err == nil) || slices.Contains(must(s.Disk.List(s.Hand)), gatheredFile) {
			t.Errorf("sound %v: it finds %v, and then %v", sound, flaw, err)
		}
	}
}
