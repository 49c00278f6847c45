package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/resources"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An opFixture is what a wallet of 701b10d5 had inscribed, and its store at two times. Between the old one and the latest, the account 1
// withdrew a key, replaced one and published one; revoked a grant and allowed another; paid 52 more and rotated under "spending";
// closed a bill; and a token without consent was revoked.
type opFixture struct {
	*testing.T
	Token        string
	IDs, Tokens  map[string]string
	Inscriptions map[string][]byte // By account and key.
	Stores       map[string]map[string]json.RawMessage
}

func readOpFixture(t *testing.T) *opFixture {
	f := &opFixture{T: t}
	text, err := os.ReadFile("testdata/open-payments.json")
	f.check(errors.Join(err, json.Unmarshal(text, f)))
	return f
}

func (f *opFixture) check(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

// run runs the step on a store, which may be nil. It fails from a certain turn on, unless that is negative.
func (f *opFixture) run(rows *state.Store, store map[string]json.RawMessage, failAt int64) error {
	token := filepath.Join(f.TempDir(), "token")
	f.check(os.WriteFile(token, []byte(f.Token), 0o600))
	network := &config.Directory{Ledgers: []config.Ledger{{ID: "A"}}, Members: []config.Member{
		{Name: "A/0", Role: config.Replica, Ledger: "A", Key: protocol.PublicKey{1}}, {Name: "A/wallet", Role: config.Wallet, Ledger: "A", Key: protocol.PublicKey{2}},
	}}
	f.check(network.Index())
	var turns atomic.Int64
	m := &Rows{
		Config: &config.Node{Network: network, File: config.File{Name: "A/wallet", Wallet: &config.WalletSettings{Customers: 10, OpenPayments: true, TokenFile: token}}},
		Disk:   vfs.NewMem(), Dir: "data", Peek: rows.Peek,
		Import: func(ctx context.Context, turn func(*state.Tx) error) error {
			if turns.Add(1) > failAt && failAt >= 0 {
				return errors.New("the power is cut")
			}
			return rows.Do(ctx, turn)
		},
		Ask: func(_ context.Context, read wire.Value) (*protocol.Reply, error) {
			find := read.(*protocol.Find)
			if note := f.Inscriptions[find.Payer+" "+find.Key.String()]; note != nil {
				e := new(protocol.Escrow)
				e.Note = note
				return &protocol.Reply{Body: e}, nil
			}
			return &protocol.Reply{Refusal: protocol.NotFound}, nil
		},
	}
	if store != nil {
		db, err := files.OpenPebble(m.Disk, "data/open-payments", &pebble.Options{Logger: quiet{pebble.DefaultLogger}})
		f.check(err)
		for key, value := range store {
			f.check(db.Set([]byte(key), value, nil))
		}
		f.check(db.Close())
	}
	return openPayments(f.Context(), m)
}

// inSimulatedTime keeps the fixture's records from perishing, whatever today's date is.
func inSimulatedTime(t *testing.T, test func(*opFixture)) {
	synctest.Test(t, func(t *testing.T) { test(readOpFixture(t)) })
}

func (f *opFixture) moved(store map[string]json.RawMessage) state.View {
	rows := statetest.New(f.T).Open()
	f.check(f.run(rows, store, -1))
	return rows.Peek()
}

// works reports whether a grant's last token is in force.
func (f *opFixture) works(v state.View, name string) bool {
	g, err := auth.LoadGrant(v, f.IDs[name])
	return err == nil && g.State == auth.Issued && !g.Doubted && g.Token == records.Digest(f.Tokens[name])
}

func keysIn(v state.View) map[string]auth.Key {
	var list []auth.Key
	records.Get(v, "op/keys/1.", &list)
	keys := map[string]auth.Key{}
	for _, k := range list {
		keys[k.ID] = k
	}
	return keys
}

func TestWhatOnlyTheLedgerKnowsOfOpenPaymentsStands(t *testing.T) {
	for _, disk := range []string{"latest", "old", "lost"} {
		t.Run(disk, func(t *testing.T) {
			inSimulatedTime(t, func(f *opFixture) {
				v := f.moved(f.Stores[disk])
				for name, want := range map[string]bool{"spending": true, "allowed later": true, "revoked": false, "ended": false, "billing": disk == "latest"} {
					if f.works(v, name) != want {
						f.Errorf("the grant %q should work: %v", name, want)
					}
				}
				g, err := auth.LoadGrant(v, f.IDs["spending"])
				f.check(err)
				var pending int64
				for _, name := range []string{"first payment", "second payment"} {
					p, err := resources.LoadPayment(v, f.IDs[name])
					if f.check(err); p.Grant != g.ID || p.Client != g.Client || string(p.Metadata) != `{"ours":"kept"}` {
						f.Errorf("the %s is %+v", name, p)
					} else if p.State == client.Pending {
						pending += p.Debit.Value
					}
				}
				if g.Spent.Debit != 102+52 || g.Spent.PendingDebit != pending || g.Perishes != (time.Time{}) {
					f.Errorf("%d is pending, and the grant is %+v", pending, g)
				}
				keys := keysIn(v)
				if len(keys) != 3 || keys["kept"].X == "" || keys["replaced"].X != f.IDs["replacement"] || keys[strings.Repeat("<", 512)].X == "" {
					f.Errorf("the keys are %v", keys)
				}
				for id, k := range keys {
					if k.Suspended {
						f.Errorf("the key %.20s is suspended", id)
					}
				}
				if b, err := resources.LoadBill(v, f.IDs["closed bill"]); disk != "lost" && (err != nil || !b.Completed) {
					f.Errorf("the closed bill is %+v: %v", b, err)
				}
			})
		})
	}
}

func TestAnUpgradeKeepsNothingThatAnotherTokenAllowed(t *testing.T) {
	for _, disk := range []string{"latest", "old", "lost"} {
		inSimulatedTime(t, func(f *opFixture) {
			f.Token = strings.Repeat("5a", 32)
			v := f.moved(f.Stores[disk])
			for _, name := range []string{"spending", "allowed later", "revoked"} {
				if g, err := auth.LoadGrant(v, f.IDs[name]); err == nil {
					f.Errorf("from the %s store, %q is %s", disk, name, g.State)
				}
			}
			if keys := keysIn(v); len(keys) > 0 {
				f.Errorf("from the %s store, the keys are %v", disk, keys)
			}
		})
	}
}

// The first release did not note whose token it was. A ledger that lacks the store's acts has been restored, and may have lost more.
func TestAnUpgradeSuspendsWhatItCannotVouchFor(t *testing.T) {
	for name, spoil := range map[string]func(*opFixture){
		"no fingerprint":    func(f *opFixture) { delete(f.Stores["latest"], "tokens") },
		"a restored ledger": func(f *opFixture) { f.Inscriptions = nil },
	} {
		inSimulatedTime(t, func(f *opFixture) {
			spoil(f)
			v := f.moved(f.Stores["latest"])
			spending, err := auth.LoadGrant(v, f.IDs["spending"])
			f.check(err)
			revoked, err := auth.LoadGrant(v, f.IDs["revoked"])
			if f.check(err); !spending.Doubted || spending.Spent.Debit != 154 || revoked.State != auth.Revoked {
				f.Errorf("with %s, the grants are %+v and %+v", name, spending, revoked)
			}
			if keys := keysIn(v); len(keys) != 3 || !keys["kept"].Suspended || !keys["replaced"].Suspended {
				f.Errorf("with %s, the keys are %v", name, keys)
			}
		})
	}
}

func TestTheMoveOfOpenPaymentsCanBeCutShortAtAnyTurn(t *testing.T) {
	inSimulatedTime(t, func(f *opFixture) {
		all := func(v state.View) map[string]string {
			rows := map[string]string{}
			for row := range v.Scan("op/", "", false) {
				rows[row.Key] = string(row.Value)
			}
			return rows
		}
		want := all(f.moved(f.Stores["old"]))
		for turn, cut := int64(0), true; cut; turn++ {
			ledger := statetest.New(f.T)
			cut = f.run(ledger.Open(), f.Stores["old"], turn) != nil
			rows := ledger.Open()
			if f.check(f.run(rows, f.Stores["old"], -1)); !maps.Equal(all(rows.Peek()), want) {
				f.Fatalf("after a cut at turn %d the rows are\n%v\nand not\n%v", turn, all(rows.Peek()), want)
			}
		}
	})
}

func TestACorruptOpenPaymentsStoreIsSetAside(t *testing.T) {
	m := &Rows{Disk: vfs.NewMem(), Dir: "data"}
	db, err := files.OpenPebble(m.Disk, "data/open-payments", &pebble.Options{Logger: quiet{pebble.DefaultLogger}})
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(db.Set([]byte("tokens"), []byte(`""`), nil), db.Close())
	names, _ := m.Disk.List("data/open-payments")
	for _, name := range names {
		err = errors.Join(err, files.Replace(m.Disk, "data/open-payments/"+name, []byte(strings.Repeat("junk", 100))))
	}
	s, failure := openOpStore(m)
	if names, _ = m.Disk.List("data"); errors.Join(err, failure) != nil || s.db != nil || len(names) != 1 || !strings.Contains(names[0], ".corrupt.") {
		t.Errorf("the folder has %q: %v", names, errors.Join(err, failure))
	}
}
