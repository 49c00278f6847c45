package receipt

import (
	"encoding/json"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"example.com/relay/protocol"
)

// Its parts are drawn by reflection, so a field that is added to one fails this until it is written too.
func TestAReceiptIsWrittenAsTheLibraryWould(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	certificates := []*protocol.Certificate{nil, {}, {Seal: protocol.Seal{Votes: []protocol.Vote{{}}}, Path: []protocol.Hash{}}}
	for range 8 {
		drawn, _ := quick.Value(reflect.TypeFor[protocol.Certificate](), random)
		certificates = append(certificates, drawn.Addr().Interface().(*protocol.Certificate))
	}
	one := &protocol.Charter{Committee: protocol.Committee{Members: make([]protocol.Member, 1)}, Grants: make([]protocol.Grant, 1)}
	four := &protocol.Charter{Committee: protocol.Committee{Members: make([]protocol.Member, 4)}}

	var committees Committees
	for _, charter := range []*protocol.Charter{one, nil, four, one} {
		for i, c := range certificates {
			d := Draft{Acceptance: new(protocol.Proof), Committee: committees.Of(charter), Certificate: c}
			if i > 1 {
				for _, part := range []any{&d.Terms, &d.Details, d.Acceptance, &d.Grant} {
					drawn, _ := quick.Value(reflect.TypeOf(part).Elem(), random)
					reflect.ValueOf(part).Elem().Set(drawn)
				}
				d.Terms.Mode, d.Grant.Use = protocol.Mode(i%3), protocol.Use(i%2)
				d.Terms.Receiver.Kind, d.Grant.Key.Kind = protocol.Ed25519, protocol.Ed25519
				d.Details.Memo = []string{"plain", `a"b`, `a\b`, "<", ">", "&", "\n", d.Details.Memo}[i%8]
			}
			r := protocol.Receipt{Terms: d.Terms, Details: d.Details, Acceptance: *d.Acceptance, Grant: d.Grant}
			if charter != nil {
				r.Committee, r.Grants, r.Certificate = &charter.Committee, charter.Grants, c
			}
			if want, err := json.Marshal(&r); err != nil || string(d.JSON()) != string(want) {
				t.Fatalf("wrote %s\nwant %s (%v)", d.JSON(), want, err)
			}
		}
	}
}
