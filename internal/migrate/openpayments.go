package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/resources"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file moves Open Payments into rows. Format 3 had a Pebble store, of JSON with much the same fields as today's records,
// and kept the most important facts as inscriptions on the ledger too. The store may be old or lost, so the later of the two stands.
// Neither is changed, and each row is a function of them, so the step can simply run again.
//
//	KIND/ID                a record
//	pending/ID             the outgoing payments that have not ended
//	paid/ID                the payments that bills have counted, from the cursor in "marked" on
//	cursor                 how far the ledger's history has been counted
//	keys/ACCOUNT           an account's public keys
//	key-changes/ACCOUNT/H  how often the key whose ID has that digest has changed
//	key-times/ACCOUNT/H    when it last did
//	ended/GRANT            the grants that ended when the provider changed its token
//	serial                 goes up when tokens without consent have ended
//	tokens                 a fingerprint of the provider's token. The first release had none.

// opWidth is how many records are read from the ledger at once.
const opWidth = 16

// An opImport is one run of the step.
type opImport struct {
	*Rows
	opStore
	secret []byte
	trust  opTrust
}

// An opTrust is what the store's consents and keys are worth, given the token under which they were made.
type opTrust int

const (
	sameToken    opTrust = iota
	unknownToken         // It may have leaked and been changed, so they are suspended.
	otherToken           // They have ended.
)

func openPayments(ctx context.Context, m *Rows) (err error) {
	x := &opImport{Rows: m}
	if x.opStore, err = openOpStore(m); err != nil || x.db == nil && !m.Config.Wallet.OpenPayments {
		return err
	}
	defer func() { err = cmp.Or(err, x.close()) }()
	token, err := config.ReadToken(m.Config.Resolve(m.Config.Wallet.TokenFile))
	if err != nil {
		return err
	}
	x.secret = auth.SecretOf([]byte(token))
	if was := ""; !x.get("tokens", &was) {
		x.trust = unknownToken
	} else if marked := auth.SecretOf([]byte("\ufeff" + token)); was == auth.Fingerprint(marked) {
		x.secret = marked // A byte-order mark in its file used to be part of the token.
	} else if was != auth.Fingerprint(x.secret) {
		x.trust = otherToken
	}
	anchor, err := m.Anchor(ctx)
	if err != nil {
		return err
	}
	accounts, err := x.accounts(ctx, anchor)
	if err != nil || x.db == nil && len(accounts) == 0 {
		return err
	}
	// Payments come before grants, whose acts can have later news of them.
	for _, part := range []func() error{
		func() error { return x.bills(ctx) },
		func() error { return x.payments(ctx) },
		func() error { return x.quotes(ctx) },
		func() error { return x.grantsWithoutConsent(ctx, anchor) },
		func() error { return x.holders(ctx, accounts) },
	} {
		if err := part(); err != nil {
			return err
		}
	}
	return x.Do(ctx, func(t *state.Tx) error {
		t.Set(state.Row{Key: auth.TokensKey, Value: call.Encode(auth.Fingerprint(auth.SecretOf([]byte(token))))})
		return nil
	})
}

// accounts lists those that may have keys or grants: the store's, and those in the ledger's register.
func (x *opImport) accounts(ctx context.Context, anchor string) ([]string, error) {
	found := map[string]bool{}
	for _, prefix := range []string{"grant/", "keys/", "key-changes/"} {
		for _, rest := range x.keys(prefix) {
			account, _, _ := strings.Cut(records.AccountIn(rest), "/")
			found[account] = true
		}
	}
	for n := 0; anchor != ""; n++ {
		text, err := x.Inscription(ctx, anchor, fmt.Sprintf("register of accounts %d", n))
		if err != nil {
			return nil, err
		} else if len(text) == 0 {
			break
		}
		for account := range strings.FieldsSeq(string(text)) {
			found[account] = true
		}
	}
	delete(found, "")
	return slices.Sorted(maps.Keys(found)), nil
}

// holders moves accounts' keys and grants, and says how many must be confirmed.
func (x *opImport) holders(ctx context.Context, accounts []string) error {
	keys, grants := make([]int, len(accounts)), make([]int, len(accounts))
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(opWidth)
	for i, account := range accounts {
		work.Go(func() (err error) {
			if keys[i], err = x.keysOf(ctx, account); err == nil {
				grants[i], err = x.grantsOf(ctx, account)
			}
			return err
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	if sum(keys)+sum(grants) > 0 {
		ledger := x.Config.Self().Ledger
		slog.Warn("some Open Payments grants and keys are kept, but suspended until they are confirmed, since the upgrade cannot tell that they still stand",
			"grants", sum(grants), "keys", sum(keys), "list", "relay suspended "+ledger, "confirm", "relay confirm "+ledger+" --all")
	}
	return nil
}

func sum(counts []int) (total int) {
	for _, n := range counts {
		total += n
	}
	return total
}

// moveAll converts each of the store's records under a prefix. Convert returns what saves one, or nil to drop it.
func moveAll[R any](ctx context.Context, x *opImport, prefix string, convert func(rest string, r *R) (func(*state.Tx), error)) error {
	for some := range slices.Chunk(x.keys(prefix), 64*opWidth) {
		saves := make([]func(*state.Tx), len(some))
		var work errgroup.Group
		work.SetLimit(opWidth)
		for i, rest := range some {
			work.Go(func() (err error) {
				if r := new(R); x.get(prefix+rest, r) {
					saves[i], err = convert(rest, r)
				}
				return err
			})
		}
		if err := work.Wait(); err != nil {
			return err
		}
		if err := x.saveAll(ctx, slices.DeleteFunc(saves, func(save func(*state.Tx)) bool { return save == nil })); err != nil {
			return err
		}
	}
	return nil
}

// saveAll takes turns of a few records, since the old store's JSON can make one six times as long as its request.
func (x *opImport) saveAll(ctx context.Context, saves []func(*state.Tx)) error {
	var turns errgroup.Group
	for some := range slices.Chunk(saves, 8) {
		turns.Go(func() error {
			return x.Do(ctx, func(t *state.Tx) error {
				for _, save := range some {
					save(t)
				}
				return nil
			})
		})
	}
	return turns.Wait()
}

func (x *opImport) bills(ctx context.Context) error {
	type oldBill struct {
		resources.Bill
		Uncounted *uint64 // It came back from the ledger, and may lack payments beyond this cursor.
	}
	var place, marked uint64
	begun := x.get("cursor", &place)
	x.get("marked", &marked)
	uncounted := make(chan uint64, 1)
	uncounted <- place
	err := moveAll(ctx, x, "incoming-payment/", func(_ string, b *oldBill) (func(*state.Tx), error) {
		if b.Uncounted != nil {
			uncounted <- min(<-uncounted, max(*b.Uncounted, marked))
		}
		if err := x.updateBill(ctx, &b.Bill); err != nil {
			return nil, err
		}
		return func(t *state.Tx) {
			if b.Save(t); !b.Perishes.IsZero() && b.Perishes.Before(x.soon(t)) {
				b.Perishes = x.soon(t) // A payment that the store lacks must be counted before its bill is swept.
				records.Save(t, &b.Bill)
			}
		}, nil
	})
	if err == nil {
		err = moveAll(ctx, x, "paid/", func(id string, _ *struct{}) (func(*state.Tx), error) {
			return func(t *state.Tx) { t.Put(resources.PaidPrefix+id, call.Encode(nil)) }, nil
		})
	}
	if err != nil {
		return err
	}
	place = <-uncounted
	if !begun {
		place = protocol.Present
	}
	return x.Do(ctx, func(t *state.Tx) error {
		t.Put(resources.PlaceKey, call.Encode(resources.Place{Cursor: place, Behind: true}))
		return nil
	})
}

func (x *opImport) soon(t *state.Tx) time.Time { return t.Now().Time().Add(records.Grace) }

func (x *opImport) payments(ctx context.Context) error {
	return moveAll(ctx, x, "outgoing-payment/", func(_ string, p *resources.Payment) (func(*state.Tx), error) { return p.Save, nil })
}

func (x *opImport) quotes(ctx context.Context) error {
	return moveAll(ctx, x, "quote/", func(_ string, q *resources.Quote) (func(*state.Tx), error) {
		q.Expires = q.Created.Add(resources.QuoteTime)
		return func(t *state.Tx) { records.Save(t, q) }, nil
	})
}

// An opStore is the old store, which is empty if there is none. A failed read spoils the step when the store is closed.
type opStore struct {
	db      *pebble.DB
	failure chan error
}

// openOpStore takes a corrupt store for a lost one, as the release that wrote it did.
func openOpStore(m *Rows) (opStore, error) {
	dir := m.Disk.PathJoin(m.Dir, "open-payments")
	s := opStore{failure: make(chan error, 1)}
	if names, err := m.Disk.List(dir); errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return s, nil
	} else if slices.Contains(names, "CORRUPT") {
		return s, files.SetAside(m.Disk, dir, errors.New("a read found the store corrupt"))
	}
	var err error
	events := &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // By default it ends the process.
	if s.db, err = files.OpenPebble(m.Disk, dir, &pebble.Options{Logger: quiet{pebble.DefaultLogger}, EventListener: events}); err == nil {
		if s.keys(""); len(s.failure) == 0 {
			return s, nil
		}
		err, s.db = s.close(), nil
	}
	if files.Damaged(err) || pebble.IsCorruptionError(err) {
		return s, files.SetAside(m.Disk, dir, err)
	}
	return s, err
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (s opStore) fail(err error) {
	if err != nil {
		select {
		case s.failure <- fmt.Errorf("reading the Open Payments store: %w", err):
		default:
		}
	}
}

func (s opStore) close() error {
	if s.db != nil {
		s.fail(s.db.Close())
	}
	select {
	case err := <-s.failure:
		return err
	default:
		return nil
	}
}

func (s opStore) get(key string, into any) bool {
	if s.db == nil {
		return false
	}
	data, closer, err := s.db.Get([]byte(key))
	if err == nil {
		err = errors.Join(json.Unmarshal(data, into), closer.Close())
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		s.fail(err)
	}
	return err == nil
}

// keys lists what follows a prefix in the keys that have it.
func (s opStore) keys(prefix string) (rests []string) {
	if s.db == nil {
		return nil
	}
	it, err := s.db.NewIter(&pebble.IterOptions{UpperBound: []byte(prefix + "\xff")})
	if s.fail(err); err != nil {
		return nil
	}
	for ok := it.SeekGE([]byte(max(prefix, " "))); ok; ok = it.Next() { // Pebble's own checks take no empty key.
		rests = append(rests, string(it.Key()[len(prefix):]))
	}
	s.fail(it.Close())
	return rests
}
