package openpayments

import (
	"cmp"
	"testing"
	"time"
)

// startedAs is a process on an empty disk, with one grant without consent. has reports whether that would be honoured.
func startedAs(t *testing.T, life string, w Wallet) (s *Server, has func() bool) {
	s = bareServer(t, w)
	s.life, s.endings.turn = life, make(chan struct{}, 1)
	g := &grant{head: s.newHead(grants, "", "shop")}
	if err := cmp.Or(s.recallEndings(t.Context()), s.store.do(func(t *tx) error { t.put(g); return nil })); err != nil {
		t.Fatal(err)
	}
	return s, func() bool {
		if err := s.checkEndings(t.Context()); err != nil {
			t.Fatal(err)
		}
		_, err := load[grant](s.store, grants, g.ID)
		return err == nil
	}
}

func endToken(t *testing.T, s *Server) error {
	s.endings.next = time.Time{}
	return s.confirmEnding(t.Context())
}

func TestAWokenWalletsOwnSerialNumbersDoNotHideItsTwins(t *testing.T) {
	for failures := range 3 { // Each leaves the disk one further ahead of the ledger.
		for _, endsOneFirst := range []bool{false, true} {
			w := &slate{texts: map[string][]byte{}}
			woken, has := startedAs(t, "woken", w)
			for range failures {
				w.fails = true
				_ = endToken(t, woken)
				clear(w.texts)
			}
			twin, _ := startedAs(t, "twin", w)
			err := endToken(t, twin)
			if endsOneFirst {
				err = cmp.Or(err, endToken(t, woken))
			}
			if err != nil || has() {
				t.Errorf("%d failures, ends one first %v: the grant stands: %v", failures, endsOneFirst, err)
			}
		}
	}
}

func TestAWalletsOwnLateSerialNumberEndsNoToken(t *testing.T) {
	for _, crash := range []bool{false, true} {
		w := &rationed{slate: slate{texts: map[string][]byte{}, fails: true, delayed: true}}
		w.left.Store(1 << 30)
		s, has := startedAs(t, "first", w)
		_ = endToken(t, s)
		if crash {
			s.life, s.endings.heard = "second", 0
			if err := s.recallEndings(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		w.late()
		if !has() || endToken(t, s) != nil {
			t.Fatalf("crash %v: the grant is gone, or no token can be ended", crash)
		}
		if w.left.Store(1); !has() { // One read is enough.
			t.Errorf("crash %v: the grant is gone", crash)
		}
	}
}

func TestAnOldDiskBringsBackNoTokenThatAnEarlierReleaseEnded(t *testing.T) {
	for name, next := range map[string]string{"untouched": "token", "rotated": "next", "revoked": ""} {
		w := &slate{texts: map[string][]byte{}}
		upgraded, _ := startedAs(t, "upgraded", w)
		_, oldHas := startedAs(t, "old", w)
		err := upgraded.store.do(func(t *tx) error {
			for key := range t.scan(grants.key("."), "", false) {
				g := new(grant)
				t.get(key, g)
				g.setToken("token", g.Created)
				if next != g.Token {
					g.setToken(next, g.Created.Add(time.Second))
				}
				t.put(g)
			}
			return nil
		})
		if err = cmp.Or(err, upgraded.mendEndings(t.Context(), "0")); err != nil || oldHas() != (name == "untouched") {
			t.Errorf("%s: the old disk has the grant: %v, %v", name, oldHas(), err)
		}
	}
}
