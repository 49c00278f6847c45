package notes

import (
	"bytes"
	"encoding/base64"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// firmQuote has the largest numbers, and names of some length.
func firmQuote(hops, letters int) (bare, pledged *Quote, prices []protocol.SealedPrice) {
	name, seal := strings.Repeat("n", letters), make([]byte, protocol.TagSize)
	bare = &Quote{
		Mode: protocol.Atomic, Hops: slices.Repeat([]protocol.Hop{{Ledger: name, Payee: name, Amount: protocol.MaxAmount}}, hops),
		Fee: protocol.MaxAmount, Expires: deadline, FirmUntil: deadline, Seal: seal,
	}
	pair := protocol.Pair{Num: math.MaxUint64, Den: math.MaxUint64, Fee: protocol.MaxAmount, Gap: math.MaxInt64, Firm: math.MaxInt64}
	prices = slices.Repeat([]protocol.SealedPrice{{FirmPrice: protocol.FirmPrice{Pair: pair, Largest: protocol.MaxAmount, Until: deadline}, Run: deadline, Seal: seal}}, hops-1)
	pledged = bare.Pledged(prices)
	pledged.Seal = bytes.Repeat([]byte{1}, protocol.TagSize)
	return bare, pledged, prices
}

func TestTheLongestRouteHasRoomForItsPledges(t *testing.T) {
	bare, pledged, prices := firmQuote(config.MaxRoute, protocol.MaxName)
	if q, got := ReadQuote(pledged.ID()); !reflect.DeepEqual(q, bare) || !reflect.DeepEqual(got, prices) {
		t.Errorf("an ID of %d bytes is read as %+v and %+v", len(pledged.ID()), q, got)
	}
}

func TestPledgesTakeNoRoomInAStubAndLeaveANoteReadable(t *testing.T) {
	for _, letters := range []int{3, protocol.MaxName} {
		var w Writer
		bare, pledged, _ := firmQuote(config.MaxRoute, letters)
		n := usual()
		n.Order.SetOptions(Options{Quote: Bare(pledged.ID())})
		n.Deal = &Deal{Pledged: pledged.ID()}
		sealed, grant := w.Stub(0, n)
		_, fromStub, err := ReadStub(sealed, grant, &protocol.Terms{Deadline: deadline})
		if err != nil || fromStub.Order != n.Order || fromStub.Order.Options().Quote != bare.ID() || fromStub.Deal.Pledged != "" {
			t.Errorf("the stub is read as %+v (%v)", fromStub, err)
		}
		kept, err := Read(w.Note(n))
		if err != nil || kept.Order != n.Order || letters == 3 && kept.Deal.Pledged != pledged.ID() {
			t.Errorf("the note is read as %+v (%v)", kept, err)
		}
		// This is how 4ac16274 reads the quote in a note.
		var x extras
		err = wire.Decode(extrasOf(n, false), &x)
		if data, bad := base64.RawURLEncoding.DecodeString(x.Quote); err != nil || bad != nil || len(x.Quote) > 1280 || wire.Decode(data, new(Quote)) != nil {
			t.Errorf("the release before cannot read %q", x.Quote)
		}
	}
}
