package directory

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A Draft is a firm's next entry, in the hands of whoever holds its identity.
type Draft struct {
	protocol.Entry
	// Disputed are nodes for which a lost key may be listed. Only to replace each again settles that.
	Disputed []string
	// Replaced says that a node has been replaced in this draft.
	Replaced bool
	// Owners says whose some keys are or were, since a ledger's entry may have no note of that.
	Owners   Owners
	doubted  []DoubtedKey
	identity protocol.PrivateKey
}

// A DoubtedKey is one that some branch has given a disputed node.
type DoubtedKey struct {
	Node string `json:"node"`
	protocol.Revocation
}

// Edit starts from a copy of an entry. A firm's first needs only a name and a role, and a ledger's its abilities.
func Edit(e protocol.Entry, identity protocol.PrivateKey) *Draft {
	e.Identity = identity.Public()
	d := &Draft{Entry: e, identity: identity}
	d.unshare()
	return d
}

func (d *Draft) unshare() {
	d.Nodes, d.Grants, d.Revocations = slices.Clone(d.Nodes), slices.Clone(d.Grants), slices.Clone(d.Revocations)
}

// NewAbilities are those of a ledger that this program runs.
func NewAbilities(asset string, scale int, b protocol.Bounds) *protocol.Abilities {
	return &protocol.Abilities{
		Asset: asset, Scale: scale, Message: b.Message, Commit: b.Commit, Failover: b.Failover, Skew: b.Skew,
		Modes: []protocol.Mode{protocol.Atomic, protocol.Universal}, Locks: []protocol.KeyKind{protocol.Ed25519}, Seals: []protocol.KeyKind{protocol.Ed25519},
		Fast: true, ChecksAcceptance: true,
	}
}

// Signer is the firm's identity.
func (d *Draft) Signer() protocol.PrivateKey { return d.identity }

// Node returns nil if the draft lists none of that name.
func (d *Draft) Node(name string) *protocol.Node {
	if i := slices.IndexFunc(d.Nodes, func(n protocol.Node) bool { return n.Name == name }); i >= 0 {
		return &d.Nodes[i]
	}
	return nil
}

// Add lists a node with its first key.
func (d *Draft) Add(node protocol.Node, key protocol.PrivateKey) {
	d.Nodes = append(d.Nodes, node)
	d.grant(node.Name, key, 0)
}

// Change gives a node a new key. Its links use that at once. Other firms start naming it halfway
// through the grace, by when all have heard of it, and take the old one until the grace ends.
func (d *Draft) Change(node string, key protocol.PrivateKey, now protocol.Instant, grace time.Duration) {
	end := now.Add(grace)
	for i := range d.Grants {
		if d.Grants[i].Lasts(end) {
			d.Grants[i].Until = end
		}
	}
	d.grant(node, key, now.Add(grace/2))
}

// Replace gives a node a new key, and revokes all that it has had, since they lay in one file.
func (d *Draft) Replace(node string, key protocol.PrivateKey, since protocol.Instant) {
	d.ReplaceAt(node, key, since, since)
}

// ReplaceAt is Replace for keys that may have been stolen some time before now.
func (d *Draft) ReplaceAt(node string, key protocol.PrivateKey, since, now protocol.Instant) {
	d.Features = append(slices.Clip(d.Features), replacement{node, since, now}.note())
	for _, k := range d.doubted {
		if k.Node == node {
			d.Revoke(k.Key, k.Since)
		}
	}
	for _, g := range d.Grants {
		d.Revoke(g.Key, since)
	}
	d.Revoke(d.Node(node).Key.Key(), since)
	d.grant(node, key, 0)
	d.Disputed = slices.DeleteFunc(d.Disputed, func(name string) bool { return name == node })
	d.Replaced = true
}

// Revoke says that a thief may have had a key since some time. Of two such times it keeps the earlier.
func (d *Draft) Revoke(key protocol.Key, since protocol.Instant) {
	if i := slices.IndexFunc(d.Revocations, func(r protocol.Revocation) bool { return r.Key == key }); i >= 0 {
		d.Revocations[i].Since = min(d.Revocations[i].Since, since)
	} else {
		d.Revocations = append(d.Revocations, protocol.Revocation{Key: key, Since: since})
	}
}

// RevokeFile revokes the keys in a node's file, which are the oldest first, as far back as an entry's grants go.
// A ledger's entry lists only the latest, and one that was made from an old copy could list any.
// Older keys that are revoked already take the time too, since it may correct an earlier guess.
func (d *Draft) RevokeFile(keys []protocol.PrivateKey, since protocol.Instant) {
	for i, private := range keys {
		key := private.Public().Key()
		if i >= len(keys)-maxGrants/2 || slices.ContainsFunc(d.Revocations, func(r protocol.Revocation) bool { return r.Key == key }) {
			d.Revoke(key, since)
		}
	}
}

// FirstTheft is the earliest time in some revocations, of which there must be one.
func FirstTheft(all []protocol.Revocation) protocol.Instant {
	return slices.MinFunc(all, func(a, b protocol.Revocation) int { return cmp.Compare(a.Since, b.Since) }).Since
}

func (d *Draft) grant(node string, key protocol.PrivateKey, from protocol.Instant) {
	n := d.Node(node)
	n.Key, n.Proof = key.Public(), key.Sign(protocol.Possession(d.Identity, node))
	if d.Role == protocol.LedgerRole || d.Role == protocol.ClientRole {
		return
	}
	for _, use := range []protocol.Use{protocol.Signing, protocol.Letters} {
		d.Grants = append(d.Grants, protocol.Grant{Name: d.Name, Use: use, Key: n.Key.Key(), From: from})
	}
}

// Full reports whether an entry has as many grants as it may, so that Sign may have left older ones out.
func Full(e *protocol.Entry) bool { return len(e.Grants) >= maxGrants }

// Sign gives the entry its next serial. It leaves out the oldest grants and revocations, if there are too many.
func (d *Draft) Sign() protocol.Entry {
	d.Serial++
	keys := SigningKeys(&d.Entry)
	if over := len(d.Revocations) - maxRevocations; over > 0 { // The keys that are left out must not seem to have been stolen later than they were.
		d.Revocations[over].Since = FirstTheft(d.Revocations[:over+1])
	}
	d.Grants, d.Revocations = d.Grants[max(len(d.Grants)-maxGrants, 0):], d.Revocations[max(len(d.Revocations)-maxRevocations, 0):]
	d.rewriteNotes()
	if d.Role == protocol.WalletRole && len(keys) > 0 && !d.Granted(protocol.Signing, keys[0].Key()) {
		d.Features = append(d.Features, firstNote+keys[0].String())
	}
	for i, g := range d.Grants {
		d.Grants[i] = g.SignedBy(d.identity)
	}
	d.Signature = d.identity.Sign(d.Statement())
	return Edit(d.Entry, d.identity).Entry
}
