package migrate

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/resources"
	"example.com/relay/internal/wallet/state"
)

// This file reads Open Payments' grants and keys of format 3, from the store and from the ledger.

// An oldGrant with consent had numbered acts on the ledger, each inscribed before it took effect.
type oldGrant struct {
	auth.Grant
	Acts int    // How many of them the store reflects,
	Last string // and the digest of the last. The first release kept none.
}

type oldAct struct {
	At       time.Time
	Payment  *resources.Payment // Without a payment or a token, the grant is revoked.
	Token    string
	Used     bool
	Lost     *resources.Payment // One whose own act a restore took. The act has the token too.
	Metadata []byte             // The payment's, sealed.
}

// grantsWithoutConsent drops them all if the ledger's serial number is beyond the store's, which then cannot tell which have ended.
func (x *opImport) grantsWithoutConsent(ctx context.Context, anchor string) error {
	if anchor != "" {
		text, _, err := x.lastOf(ctx, anchor, "serial of tokens %d")
		number, _, _ := strings.Cut(string(text), " ")
		var ours int
		x.get("serial", &ours)
		if theirs, _ := strconv.Atoi(number); err != nil || theirs > ours {
			return err
		}
	}
	return moveAll(ctx, x, "grant/.", func(_ string, g *auth.Grant) (func(*state.Tx), error) { return g.Save, nil })
}

// grantsOf moves an account's grants, with the payments that only their acts tell of. It returns how many it has suspended.
func (x *opImport) grantsOf(ctx context.Context, account string) (suspended int, _ error) {
	var ids []string
	for _, rest := range x.keys("grant/" + account + ".") {
		ids = append(ids, account+"."+rest)
	}
	enrolled := map[string]bool{} // The roll has every grant that has acts, unless the first release made it.
	for n := 0; ; n++ {
		text, err := x.Inscription(ctx, account, fmt.Sprintf("roll of grants %d", n))
		if err != nil {
			return 0, err
		} else if len(text) == 0 {
			break
		}
		ids, enrolled[string(text)] = append(ids, string(text)), true
	}
	slices.Sort(ids)
	var saves []func(*state.Tx)
	taken := map[string]bool{}
	for _, id := range slices.Compact(ids) {
		g, err := x.grant(ctx, id, enrolled[id])
		var found []*resources.Payment
		if g != nil && (enrolled[id] || g.State != auth.Asked && g.State != auth.Rejected) {
			found, err = x.applyActs(ctx, g, taken)
		}
		if err != nil {
			return 0, fmt.Errorf("reading the grant %s: %w", id, err)
		} else if g == nil || g.Acts == 0 && g.Perishes.IsZero() { // The latter never had a token, and the store has let it lapse.
			continue
		}
		switch g.State {
		case auth.Revoked:
			g.Perishes = g.TokenExpires.Add(records.Grace)
		case auth.Asked, auth.Rejected:
			g.Doubted = false // It rests on nobody's token.
		}
		if g.Doubted && g.State != auth.Revoked {
			suspended++
		}
		saves = append(saves, g.Grant.Save)
		for _, p := range found {
			saves = append(saves, p.Save)
		}
	}
	return suspended, x.saveAll(ctx, saves)
}

// grant returns a grant as the store has it, or as it was before its first act. It is nil if neither stands.
func (x *opImport) grant(ctx context.Context, id string, enrolled bool) (*oldGrant, error) {
	stored, terms := new(oldGrant), new(oldGrant)
	inStore := x.get("grant/"+id, stored)
	if inStore && x.trust == otherToken || x.get("ended/"+id, new(struct{})) {
		return nil, nil
	}
	if enrolled && stored.Acts == 0 {
		account, name := records.AccountIn(id), "terms of grant "+id
		found, err := x.readSealed(ctx, account, name, terms)
		if err != nil {
			return nil, err
		}
		if first, err := x.Inscription(ctx, account, actName(id, 0)); err != nil || found && len(first) > 0 {
			return terms, err
		} else if len(first) > 0 && x.trust != unknownToken {
			return nil, nil // Another token sealed it.
		}
	}
	if !inStore {
		return nil, nil
	}
	stored.Doubted = x.trust == unknownToken
	for _, rest := range x.keys("pending/" + stored.Account() + ".") {
		p := new(resources.Payment)
		if x.get("outgoing-payment/"+stored.Account()+"."+rest, p) && p.Grant == id && p.Period == stored.Spent.Period {
			stored.Spent.PendingDebit += p.Debit.Value
			stored.Spent.PendingReceive += p.Receive.Value
		}
	}
	return stored, nil
}

func actName(grant string, number int) string { return fmt.Sprintf("grant %s act %d", grant, number) }

// applyActs brings a grant up to the ledger, and returns the payments that the store lacks, or has wrongly as failed.
// If a restore has left the two with different acts, it counts the payments of both, and suspends the grant unless either has revoked it.
func (x *opImport) applyActs(ctx context.Context, g *oldGrant, taken map[string]bool) (found []*resources.Payment, _ error) {
	forked := false
	if g.Acts > 0 {
		last, err := x.Inscription(ctx, g.Account(), actName(g.ID, g.Acts-1))
		if err != nil {
			return nil, err
		}
		forked = len(last) == 0 || g.Last != "" && records.Digest(string(last))[:32] != g.Last
	}
	n := g.Acts
	if forked {
		n, g.Doubted = 0, true
	}
	for ; ; n++ {
		text, err := x.Inscription(ctx, g.Account(), actName(g.ID, n))
		if err != nil || len(text) == 0 {
			g.Acts = max(g.Acts, n)
			return found, err
		}
		var a oldAct
		if err := json.Unmarshal(text, &a); err != nil {
			return nil, err
		}
		switch {
		case a.Payment != nil || g.State == auth.Revoked:
		case a.Token == "":
			g.State, g.Token, g.Unused, g.TokenExpires = auth.Revoked, "", false, a.At
		case !forked || a.At.Add(auth.TokenTime).After(g.TokenExpires):
			g.State = auth.Issued
			g.SetToken(a.Token, a.At)
			g.Unused = !a.Used
		}
		if p := cmp.Or(a.Payment, a.Lost); p != nil && x.lacks(g, p) && !taken[p.ID] {
			x.unseal(sealedPlace("metadata", p.ID, g.ID), a.Metadata, &p.Metadata)
			p.Client, taken[p.ID], found = g.Client, true, append(found, p)
			if g.Spent.Add(p.Spend()); p.State == client.Paid {
				g.Spent.Settle(p.Spend(), p.Sent)
			} else {
				p.State = client.Pending
			}
		}
	}
}

func (x *opImport) lacks(g *oldGrant, p *resources.Payment) bool {
	known := new(resources.Payment)
	return !x.get("outgoing-payment/"+p.ID, known) || known.Grant == g.ID && known.Failure != nil && p.State == client.Paid
}

// An oldChange leaves a key under an ID, or none. The changes under each ID were numbered on the ledger.
type oldChange struct {
	*client.Key
	At    int64 // In microseconds, or zero if that is not known.
	count int   // Of the changes up to this one.
}

// keysOf moves an account's keys, and returns how many it has suspended.
func (x *opImport) keysOf(ctx context.Context, account string) (suspended int, _ error) {
	var stored struct{ Keys []client.Key }
	if x.trust != otherToken {
		x.get("keys/"+account, &stored)
	}
	var digests []string
	for _, k := range stored.Keys {
		digests = append(digests, records.Digest(k.ID))
	}
	listed, _, err := x.lastOf(ctx, account, "list of keys %d")
	if err != nil {
		return 0, err
	}
	for d := range strings.FieldsSeq(string(listed)) {
		if !slices.Contains(digests, d) {
			digests = append(digests, d)
		}
	}
	var keys []auth.Key
	for i, d := range digests {
		var ours oldChange
		if i < len(stored.Keys) {
			ours.Key = &stored.Keys[i]
		}
		key, doubted, err := x.latestKey(ctx, account, d, ours)
		if err != nil {
			return 0, fmt.Errorf("reading a key of %s: %w", account, err)
		} else if key == nil {
			continue
		}
		key.X = auth.Unpadded(key.X)
		if keys = append(keys, auth.Key{Key: *key, Suspended: doubted}); doubted {
			suspended++
		}
	}
	return suspended, x.Do(ctx, func(t *state.Tx) error { auth.SaveKeys(t, account, keys); return nil })
}

// latestKey chooses between the store's last change under an ID and the ledger's. If neither follows the other, it has doubts.
func (x *opImport) latestKey(ctx context.Context, account, digest string, ours oldChange) (_ *client.Key, doubted bool, _ error) {
	var noted struct {
		At    int64
		Count int
	}
	x.get("key-changes/"+account+"/"+digest, &ours.count)
	met := x.get("key-times/"+account+"/"+digest, &noted)
	if noted.Count == ours.count {
		ours.At = noted.At
	}
	series := "key " + digest + " change %d"
	_, count, err := x.lastOf(ctx, account, series)
	if err != nil {
		return nil, false, err
	}
	theirs, same := oldChange{count: count}, oldChange{}
	if count > 0 {
		_, err = x.readSealed(ctx, account, fmt.Sprintf(series, count-1), &theirs)
	}
	if err == nil && theirs.Key == nil && theirs.At == 0 { // A bare mark, or no change at all, may have a copy of the key beside it.
		_, err = x.readSealed(ctx, account, fmt.Sprintf("key %s after %d changes", digest, count), &theirs.Key)
	}
	if err == nil && 0 < ours.count && ours.count <= count {
		_, err = x.readSealed(ctx, account, fmt.Sprintf(series, ours.count-1), &same)
	}
	switch {
	case ours.count <= count && same.At == ours.At || ours.count == 0:
		if count > ours.count || ours.count == 0 && ours.Key == nil && !met {
			return theirs.Key, false, err
		}
		return ours.Key, x.trust == unknownToken, err
	case theirs.At != 0 && ours.At != 0 && theirs.At > ours.At || (theirs.At == 0 || ours.At == 0) && count > ours.count:
		return theirs.Key, true, err
	}
	return ours.Key, true, err
}

// lastOf returns the last text of a series that has no gap, and how many it has.
func (x *opImport) lastOf(ctx context.Context, account, series string) (last []byte, count int, _ error) {
	for stride := 1; stride > 0; {
		switch text, err := x.Inscription(ctx, account, fmt.Sprintf(series, count+stride-1)); {
		case err != nil:
			return nil, 0, err
		case len(text) > 0:
			last, count, stride = text, count+stride, 2*stride
		default:
			stride /= 2
		}
	}
	return last, count, nil
}

func sealedPlace(parts ...string) []byte { return fmt.Appendf(nil, "%q", parts) }

// readSealed joins a text from its parts. It reports false for an empty slot, a bare mark, and what another token has sealed.
func (x *opImport) readSealed(ctx context.Context, account, name string, into any) (bool, error) {
	const morePart = 3
	var text []byte
	part, err := x.Inscription(ctx, account, name)
	for err == nil && len(part) > 0 {
		if text = append(text, part[1:]...); part[0] != morePart {
			return x.unseal(sealedPlace(account, name), text, into), nil
		}
		part, err = x.Inscription(ctx, account, "part after "+records.Digest(string(part)))
	}
	return false, err
}

func (x *opImport) unseal(place, text []byte, into any) bool {
	const nonceSize = 12
	if len(text) < nonceSize {
		return false
	}
	mac := hmac.New(sha256.New, x.secret)
	mac.Write([]byte("sealing key"))
	block, _ := aes.NewCipher(mac.Sum(nil)) // The key has a size that AES takes,
	aead, _ := cipher.NewGCM(block)         // and GCM takes AES.
	plain, err := aead.Open(nil, text[:nonceSize], text[nonceSize:], place)
	return err == nil && json.Unmarshal(plain, into) == nil
}
