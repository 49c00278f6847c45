package auth

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
)

// An application can choose how long its request waits, as for its turn at the pages.
func TestAReadShowsNothingOnceItsPassHasEnded(t *testing.T) {
	for name, end := range map[string]func(*state.Tx, *Grant){
		"nothing ends":         nil,
		"the grant is revoked": func(t *state.Tx, g *Grant) { g.end(t, time.Now()) },
		"the token is rotated": func(t *state.Tx, g *Grant) { g.SetToken("another", time.Now()); g.Save(t) },
		"the key is withdrawn": func(t *state.Tx, _ *Grant) { SaveKeys(t, "1", nil) },
	} {
		s := New(&site.Site{Now: time.Now}, statetest.New(t).Open(), nil, Tokens{}, OpenRotations(vfs.NewMem(), ""))
		g := &Grant{Head: records.NewHead(records.Grants, "", "app", time.Now())}
		do := func(f func(*state.Tx, *Grant)) {
			if f == nil {
				return
			} else if err := s.rows.Do(t.Context(), func(tx *state.Tx) error { f(tx, g); return nil }); err != nil {
				t.Fatal(err)
			}
		}
		do(func(t *state.Tx, g *Grant) {
			g.SetToken(records.Digest("token"), time.Now())
			g.Save(t)
			SaveKeys(t, "1", []Key{{Key: client.Key{X: "x"}}})
		})
		p := &Pass{Grant: g, Signature: Signature{key: "x", account: "1"}, server: s, token: "token"}
		r := &call.Request{Request: httptest.NewRequest("GET", "/", nil)}
		during := p.Read(r, func(state.View) error { do(end); return nil })
		read, changed := p.Read(r, func(state.View) error { return nil }), p.Do(r, func(*state.Tx) error { return nil })
		if good := end == nil; (during == nil) != good || (read == nil) != good || (changed == nil) != good {
			t.Errorf("%s: a read meanwhile gives %v, one afterwards %v, and a turn %v", name, during, read, changed)
		}
	}
}
