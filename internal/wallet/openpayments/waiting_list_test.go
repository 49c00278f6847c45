package openpayments

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/lab/bugs"
)

// lister gives an app a grant, and returns that with the app's request for its bills at account 1.
func lister(t *testing.T, s *Server) (*grant, *request) {
	s.publicURL.Store(new("http://wallet.example"))
	public, private, _ := ed25519.GenerateKey(nil)
	app := party{Key: &client.Key{ID: "k", Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(public)}}
	g := &grant{head: s.newHead(grants, "", app.name()), Party: app, Access: []access{{Type: incomingPayments, Actions: []string{"list"}}}}
	token := g.newToken()
	g.setToken(digest(token), time.Now())
	save(t, s, g)

	target := "/op/incoming-payments?wallet-address=" + s.WalletAddress("1")
	params := fmt.Sprintf(`("@method" "@target-uri" "authorization");keyid="k";created=%d`, time.Now().Unix())
	base := fmt.Appendf(nil, "\"@method\": GET\n\"@target-uri\": %s\n\"authorization\": GNAP %s\n\"@signature-params\": %s", s.api()+target, token, params)
	r := httptest.NewRequestWithContext(context.WithValue(t.Context(), sourceKey{}, "app"), "GET", target, nil)
	r.Header.Set("Authorization", "GNAP "+token)
	r.Header.Set("Signature-Input", "sig1="+params)
	r.Header.Set("Signature", "sig1=:"+base64.StdEncoding.EncodeToString(ed25519.Sign(private, base))+":")
	return g, &request{Request: r, ctx: r.Context()}
}

func save(t *testing.T, s *Server, r record) {
	if err := s.store.do(func(t *tx) error { t.put(r); return nil }); err != nil {
		t.Fatal(err)
	}
}

func TestAListThatWaitedShowsNothingFromAfterItsGrantEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := bareServer(t, &slate{texts: map[string][]byte{}})
		g, r := lister(t, s)
		s.store.paging.lock("app")
		var page any
		go func() { page, _ = s.listIncoming(r) }()
		synctest.Wait()

		g.setToken("", time.Now())
		save(t, s, g)
		later := &incoming{head: s.newHead(incomingPayments, "1", g.Client)}
		save(t, s, later)
		s.store.paging.unlock()
		synctest.Wait()
		if text, _ := json.Marshal(page); strings.Contains(string(text), later.ID) {
			t.Error("a revoked grant has read a bill that was made after it ended")
		}
	})
}

// If it did, the whole wallet would read one page for each round of the store's queue.
func TestAReaderOfPagesDoesNotKeepOthersWaitingWhileItWaitsForTheStore(t *testing.T) {
	s := bareServer(t, nil).store
	err := s.readPage("shop", func(*pageTurn) {
		if s.mu.TryLock() {
			s.mu.Unlock()
		} else if s.paging.held {
			t.Error("the reader took the one turn at pages first, and waited for the store with it")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A watchedAnswer calls onWrite at the point where a caller that does not read would hold the handler up.
type watchedAnswer struct {
	*httptest.ResponseRecorder
	onWrite func()
}

func (w watchedAnswer) Write(data []byte) (int, error) {
	w.onWrite()
	return w.ResponseRecorder.Write(data)
}

func TestAnUnreadPageStillCountsAgainstItsSource(t *testing.T) {
	bugs.Open(t, 965, bugs.Always)
	s := bareServer(t, &slate{texts: map[string][]byte{}})
	s.requests = flow.Room{Size: maxRequests}
	_, r := lister(t, s)
	w := watchedAnswer{httptest.NewRecorder(), func() {
		if s.requests.Held("app") == 0 {
			t.Error("the page is still in memory, and its source may already ask for as many more as before")
		}
	}}
	s.serve(s.listIncoming)(w, r.Request)
	if w.Code != 200 {
		t.Fatal(w.Body)
	}
}

func TestAListThatWaitedShowsNoCompletionFromAfterItsGrantEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := bareServer(t, &slate{texts: map[string][]byte{}})
		g, r := lister(t, s)
		bill := &incoming{head: s.newHead(incomingPayments, "1", g.Client)}
		bill.Life = "an earlier process"
		save(t, s, bill)
		s.store.paging.lock("app")
		var page any
		go func() { page, _ = s.listIncoming(r) }()
		synctest.Wait()

		g.setToken("", time.Now())
		save(t, s, g)
		if _, err := s.complete(bill.ID); err != nil {
			t.Error(err)
		}
		if err := s.markCompleted(t.Context(), bill.ID); err != nil {
			t.Error(err)
		}
		s.store.paging.unlock()
		synctest.Wait()
		if text, _ := json.Marshal(page); strings.Contains(string(text), `"completed":true`) {
			t.Error("a revoked grant has read that a bill was completed after it ended")
		}
	})
}

func TestAListThatWaitedShowsNoCompletionFromAfterItsKeyWasWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := bareServer(t, &slate{texts: map[string][]byte{}})
		g, r := lister(t, s)
		if err := s.SetKey(t.Context(), "1", "k", g.Party.Key); err != nil {
			t.Fatal(err)
		}
		g.Party = party{WalletAddress: s.WalletAddress("1")}
		save(t, s, g)
		bill := &incoming{head: s.newHead(incomingPayments, "1", g.Client)}
		bill.Life = "an earlier process"
		save(t, s, bill)
		s.store.paging.lock("app")
		var page any
		go func() { page, _ = s.listIncoming(r) }()
		synctest.Wait()

		if err := s.SetKey(t.Context(), "1", "k", nil); err != nil {
			t.Error(err)
		}
		if _, err := s.complete(bill.ID); err != nil {
			t.Error(err)
		}
		if err := s.markCompleted(t.Context(), bill.ID); err != nil {
			t.Error(err)
		}
		s.store.paging.unlock()
		synctest.Wait()
		if text, _ := json.Marshal(page); strings.Contains(string(text), `"completed":true`) {
			t.Error("a withdrawn key has read that a bill was completed afterwards")
		}
	})
}
