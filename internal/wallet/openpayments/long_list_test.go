package openpayments

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// weighed is a bill that tells onDecode how long it is in the store.
type weighed struct{ incoming }

var onDecode func(size int)

func (w *weighed) UnmarshalJSON(data []byte) error {
	onDecode(len(data))
	return json.Unmarshal(data, &w.incoming)
}

func TestAStrangersListDecodesLittleWhileOthersWait(t *testing.T) {
	s := bareServer(t, &slate{texts: map[string][]byte{}})
	s.publicURL.Store(new("http://wallet.example"))
	public, private, _ := ed25519.GenerateKey(nil)
	stranger := party{Key: &client.Key{ID: "k", Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(public)}}
	g := &grant{head: s.newHead(grants, "", stranger.name()), Party: stranger, Access: []access{{Type: incomingPayments, Actions: []string{"list"}}}}
	token := g.newToken()
	g.setToken(digest(token), time.Now())
	long := metadata{"m": json.RawMessage(`"` + strings.Repeat("<", maxBody-300) + `"`)}
	err := s.store.do(func(t *tx) error {
		t.put(g)
		for range maxPage / 4 {
			t.put(&incoming{head: s.newHead(incomingPayments, "1", g.Client), Metadata: long})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}

	target := fmt.Sprintf("/op/incoming-payments?first=%d&wallet-address=%s", maxPage, s.WalletAddress("1"))
	params := fmt.Sprintf(`("@method" "@target-uri" "authorization");keyid="k";created=%d`, time.Now().Unix())
	base := fmt.Appendf(nil, "\"@method\": GET\n\"@target-uri\": %s\n\"authorization\": GNAP %s\n\"@signature-params\": %s", s.api()+target, token, params)
	r := httptest.NewRequest("GET", target, nil)
	r.Header.Set("Authorization", "GNAP "+token)
	r.Header.Set("Signature-Input", "sig1="+params)
	r.Header.Set("Signature", "sig1=:"+base64.StdEncoding.EncodeToString(ed25519.Sign(private, base))+":")

	inTurn := 0
	onDecode = func(size int) {
		if s.store.mu.TryLock() {
			s.store.mu.Unlock()
		} else {
			inTurn += size
		}
	}
	if _, err := list[weighed](s, &request{Request: r, ctx: context.WithValue(t.Context(), sourceKey{}, "stranger")}, incomingPayments); err != nil {
		t.Fatal(err)
	}
	if sent := maxPage * (maxBody + 1<<10); inTurn > sent {
		t.Errorf("%d bytes were decoded in the store's turn, where a full page of bills as they came has under %d", inTurn, sent)
	}
}

// The list of an account's grants is such a pass, and a customer can repeat it at will.
func TestAPassDecodesNothingWhileOthersWait(t *testing.T) {
	s := bareServer(t, nil)
	bill, _ := billOf200(t, s, "")
	onDecode = func(int) {
		if s.store.mu.TryLock() {
			s.store.mu.Unlock()
		} else {
			t.Error("a record was decoded in the store's turn")
		}
	}
	var ids []string
	err := each(s.store, incomingPayments.key(""), func(_ string, w *weighed) error { ids = append(ids, w.ID); return nil })
	if err != nil || !slices.Equal(ids, []string{bill.ID}) {
		t.Errorf("the pass found %v: %v", ids, err)
	}
}

func TestAReaderOfPagesDoesNotWaitForAnothersFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := bareServer(t, nil).store
		var served []string
		s.paging.lock("stranger")
		for _, reader := range append(slices.Repeat([]string{"stranger"}, 20), "shop") {
			go func() {
				if err := s.readPage(reader, func(*pageTurn) { served = append(served, reader) }); err != nil {
					t.Error(err)
				}
			}()
			synctest.Wait()
		}
		s.paging.unlock()
		synctest.Wait()
		if len(served) != 21 || slices.Index(served, "shop") != 1 {
			t.Errorf("the pages were read in the order %v", served)
		}
	})
}

func TestABillIsNoLongerInTheStoreThanItsRequest(t *testing.T) {
	bugs.Open(t, 942, bugs.Always)
	s := bareServer(t, nil)
	long := metadata{"m": json.RawMessage(`"` + strings.Repeat("<", maxBody-300) + `"`)}
	bill := &incoming{head: s.newHead(incomingPayments, "1", "stranger"), Metadata: long}
	if err := s.store.do(func(t *tx) error { t.put(bill); return nil }); err != nil {
		t.Fatal(err)
	}
	text, err := load[json.RawMessage](s.store, incomingPayments, bill.ID)
	if err != nil || len(*text) > maxBody+1<<10 {
		t.Errorf("each read of the bill decodes %d bytes: %v", len(*text), err)
	}
}
