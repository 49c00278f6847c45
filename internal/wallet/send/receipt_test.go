package send

import (
	"encoding/json"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"example.com/relay/protocol"
)

// Certificates are drawn by reflection, so a field that is added to one fails this until it is written too.
func TestAReceiptIsWrittenAsTheLibraryWould(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	certificates := []*protocol.Certificate{nil, {}, {Seal: protocol.Seal{Votes: []protocol.Vote{{}}}, Path: []protocol.Hash{}}}
	for range 8 {
		drawn, _ := quick.Value(reflect.TypeFor[protocol.Certificate](), random)
		certificates = append(certificates, drawn.Addr().Interface().(*protocol.Certificate))
	}
	one := &protocol.Charter{Committee: protocol.Committee{Members: make([]protocol.Member, 1)}, Grants: make([]protocol.Grant, 1)}
	four := &protocol.Charter{Committee: protocol.Committee{Members: make([]protocol.Member, 4)}}

	var w receipts
	for _, charter := range []*protocol.Charter{one, nil, four, one} {
		for i, c := range certificates {
			r := protocol.Receipt{Details: protocol.Details{Amount: protocol.Amount(i * i * i)}}
			got := w.encode(r, charter, c)
			if charter != nil {
				r.Committee, r.Grants, r.Certificate = &charter.Committee, charter.Grants, c
			}
			if want, err := json.Marshal(&r); err != nil || string(got) != string(want) {
				t.Fatalf("wrote %s\nwant %s (%v)", got, want, err)
			}
		}
	}
}
