package openpayments

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAListIsRefusedIfItsGrantEndsBeforeItsTurn(t *testing.T) {
	s := bareServer(t, &slate{texts: map[string][]byte{}})
	g, r := lister(t, s)
	// The last look at the clock is that of the token's check.
	looks := 0
	s.now = func() time.Time { looks++; return time.Now() }
	for range 2 {
		looks = 0
		if _, err := s.authorize(r); err != nil {
			t.Fatal(err)
		}
	}
	s.now = func() time.Time {
		if looks--; looks == 0 {
			g.setToken("", time.Now())
			save(t, s, g)
		}
		return time.Now()
	}
	if _, err := s.listIncoming(r); err == nil || problemOf(err).status != 401 {
		t.Errorf("the list was answered with %v", err)
	}
}

func TestAWaitingPageIsReadAsOfItsTurnThoughTheStoreIsClosing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := openStore(vfs.NewMem(), "store")
		set := func(n int) {
			if err = cmp.Or(err, s.do(func(t *tx) error { t.set("n", n); return nil })); err != nil {
				t.Fatal(err)
			}
		}
		set(1)
		s.paging.lock("stranger")
		n, errs := 0, make(chan error)
		go func() { errs <- s.readPage("shop", func(p *pageTurn) { p.get("n", &n) }) }()
		synctest.Wait()
		set(2)
		if s.snapshots.TryLock() {
			s.snapshots.Unlock()
			t.Error("the store could be closed under the reader")
		}
		go func() { errs <- s.close() }()
		s.paging.unlock()
		if err := cmp.Or(<-errs, <-errs); err != nil || n != 1 {
			t.Errorf("the page has %d, and had 1 at its turn: %v", n, err)
		}
	})
}
