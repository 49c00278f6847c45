package openpayments

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"
)

// The ledger answers for a bill that a stranger has made up, with the sealed metadata of a shop's.
func TestTheLedgerCannotHaveMetadataReadOutToAStranger(t *testing.T) {
	w := &slate{texts: map[string][]byte{}}
	s := bareServer(t, w)
	in := &incoming{head: s.newHead(incomingPayments, "2", "shop"), Expires: time.Now().Add(time.Hour), Metadata: metadata{"patient": json.RawMessage("17")}}
	if err := s.inscribeBill(t.Context(), in); err != nil {
		t.Fatal(err)
	}
	shops := w.texts[termsName(in.ID)]
	for _, c := range []struct{ id, client string }{{in.ID, "shop"}, {in.ID, "stranger"}, {"2.made-up", "shop"}} {
		w.texts[termsName(c.id)] = bytes.Replace(shops, []byte(`"shop"`), []byte(`"`+c.client+`"`), 1)
		found, err := bareServer(t, w).findBill(t.Context(), c.id)
		if genuine := c.id == in.ID && c.client == "shop"; err != nil || (found.Metadata != nil) != genuine {
			t.Errorf("as %v the metadata is %s: %v", c, found.Metadata, err)
		}
	}
}
