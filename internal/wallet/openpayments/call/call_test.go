package call

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/relay/protocol"
)

type host struct{ check error }

func (host) Await(context.Context) error   { return nil }
func (h host) Check(context.Context) error { return h.check }
func (host) AuthServer() string            { return "" }

func ask(g *Gate, source string, w http.ResponseWriter, h Handler) {
	g.Serve(w, httptest.NewRequest(http.MethodGet, "/", nil), source, h)
}

func statusOf(g *Gate, source string, h Handler) int {
	w := httptest.NewRecorder()
	ask(g, source, w, h)
	return w.Code
}

func TestOneSourceCannotTakeEveryPlaceForRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, quick := NewGate(host{}), func(*Request) (any, error) { return true, nil }
		for range maxRequests {
			go statusOf(g, "here", func(*Request) (any, error) { <-t.Context().Done(); return true, nil })
		}
		synctest.Wait()
		if statusOf(g, "here", quick) != http.StatusTooManyRequests || statusOf(g, "there", quick) != http.StatusOK {
			t.Error("the flood should be refused, and nobody else")
		}
	})
}

// An unreadAnswer has a caller that reads nothing until the test ends.
type unreadAnswer struct {
	*httptest.ResponseRecorder
	t     *testing.T
	bytes *int
}

func (w unreadAnswer) Write(data []byte) (int, error) {
	*w.bytes += len(data)
	<-w.t.Context().Done()
	return len(data), nil
}

func TestAnUnreadPageStillCountsAgainstItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, text, held := NewGate(host{}), strings.Repeat("<", 100*MaxBody), 0
		page := func(*Request) (any, error) { return text, nil }
		for range 100 {
			go ask(g, "stranger", unreadAnswer{httptest.NewRecorder(), t, &held}, page)
			synctest.Wait()
		}
		if held < len(text) || held > maxUnread/2+100*200 { // Each refusal is unread too.
			t.Errorf("one source has %d bytes kept for it", held)
		}
		if status := statusOf(g, "shop", page); status != http.StatusOK {
			t.Errorf("another source gets %d", status)
		}
	})
}

func TestADeposedWalletDeniesNothing(t *testing.T) {
	for _, denial := range []error{NotFound("grant"), BadToken("there is no such token")} {
		deny := func(*Request) (any, error) { return nil, denial }
		if status := statusOf(NewGate(host{protocol.Deposed}), "here", deny); status < 500 {
			t.Errorf("%v was answered with %d", denial, status)
		}
	}
}
