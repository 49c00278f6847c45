// Package directory decides what a node believes about the network's firms. Each firm signs its own entry with its
// identity. The directory's keeper signs only admissions, which give a name to an identity for good. So the keeper
// can let a firm in or shut it out, but cannot speak for it. The package does no I/O.
package directory

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"example.com/relay/protocol"
)

// A Register holds the latest genuine admission and entry of each firm. It never changes: With returns another.
type Register struct {
	Keeper protocol.PublicKey

	pinned map[string]protocol.PublicKey
	base   *Table // Nil if it is empty.

	// The firms that differ from the base's.
	firms    map[string]Firm
	branches map[string][]protocol.Entry // What Signed returns, for those that have rivals.
	marks    map[*protocol.Entry]uint64  // The revokedMark of each that revokes anything.
	handles  map[handle][]string

	count, nodes int
	digests      digests
	listOnce     sync.Once
	listed       *protocol.Compare
	expulsions   []protocol.Admission // In order of name.
}

// A Firm is what is known under one name.
type Firm struct {
	Admission *protocol.Admission
	Entry     *protocol.Entry // Nil until one has come. If it has rivals it is joined with them, and its signature does not hold.
}

// New returns an empty register. Pinned has the identities that its owner has confirmed for itself, by name.
func New(keeper protocol.PublicKey, pinned map[string]protocol.PublicKey) *Register {
	r := &Register{Keeper: keeper, pinned: pinned, firms: map[string]Firm{}, branches: map[string][]protocol.Entry{}}
	r.index()
	return r
}

// A Source is where news comes from.
type Source int

const (
	// Peer is any other node. It can bring a firm's first admission or its readmission, but no expulsion. If those spread by
	// themselves, the keeper could cut a connector off from its ledgers between its paying out and its claiming.
	Peer     Source = iota
	Operator        // The directory's file.
	Self            // Another of this node's registers, whose signatures it has checked.
	Editor          // Someone who is changing the directory's file.
)

// With returns a register that also has whatever is good in some news, or r itself if nothing is. The error lists what was refused.
func (r *Register) With(news *protocol.Directory, from Source) (*Register, error) {
	next := &Register{Keeper: r.Keeper, pinned: r.pinned, base: r.base, firms: maps.Clone(r.firms), marks: r.marks, branches: maps.Clone(r.branches)}
	err := errors.Join(next.admit(news.Admissions, from), next.enter(news.Entries, from))
	if maps.Equal(next.firms, r.firms) {
		return r, err
	}
	next.index()
	return next, err
}

// After returns a register that has r's keeper and pins, and has taken what r holds after what an earlier one does.
func (r *Register) After(earlier *Register) (*Register, error) {
	if earlier == r { // As whenever a standby's core is called back. A large directory takes long to go through.
		return r, nil
	}
	next, before := New(r.Keeper, r.pinned).With(earlier.All(), Self)
	next, after := next.With(r.All(), Self)
	return next.Packed(), errors.Join(before, after)
}

func refuse(name string, refusal protocol.Refusal, why any) error {
	return fmt.Errorf("%.64q: %v (%w)", name, why, refusal)
}

func (r *Register) admit(admissions []protocol.Admission, from Source) (refused error) {
	var fresh []protocol.Admission
	var checks [][]protocol.Check
	for _, a := range admissions {
		if held := r.Firm(a.Name).Admission; held == nil || held.Identity != a.Identity || readmits(&a, held) || from != Peer && (a.Serial > held.Serial || r.supersedes(&a, held)) {
			fresh, checks = append(fresh, a), append(checks, []protocol.Check{{Key: r.Keeper, Hash: a.Statement(), Signature: a.Signature}})
		}
	}
	for i, genuine := range verify(checks, from) {
		a, f := fresh[i], r.Firm(fresh[i].Name)
		pin, pinned := r.pinned[a.Name]
		switch taken := pinned && pin != a.Identity || f.Admission != nil && f.Admission.Identity != a.Identity; {
		case !genuine || len(a.Name) > protocol.MaxName:
			refused = errors.Join(refused, refuse(a.Name, protocol.BadSignature, "the keeper did not sign its admission"))
		case taken && !a.Admitted && (from == Operator || from == Self):
			if !pinned && f.Admission.Admitted {
				r.set(a.Name, Firm{voided(*f.Admission), f.Entry}, r.branchesOf(a.Name))
			}
		case taken:
			refused = errors.Join(refused, refuse(a.Name, protocol.NameTaken, "that name belongs to another identity, for good"))
		case f.Admission == nil || r.supersedes(&a, f.Admission):
			r.set(a.Name, Firm{&a, f.Entry}, r.branchesOf(a.Name))
		}
	}
	return refused
}

// voided is for a name that the file expels under another identity, as when a thief of the keeper's key has given it twice.
// It shuts out the identity that is held, which keeps the name. Its signature no longer holds, so no peer takes it.
func voided(a protocol.Admission) *protocol.Admission {
	a.Admitted = false
	return &a
}

// readmits reports whether an admission, if genuine, undoes an expulsion.
func readmits(a, held *protocol.Admission) bool {
	return a != nil && held != nil && a.Identity == held.Identity && a.Admitted && !held.Admitted && a.Serial > held.Serial
}

// supersedes reports whether an admission takes the place of another. A node remembers those of earlier
// keepers, whose serials say nothing against the present one's: a thief of the old key would use the highest.
func (r *Register) supersedes(a, held *protocol.Admission) bool {
	if *a == *held || a.Admitted == held.Admitted && a.Serial < held.Serial {
		return false // It would change nothing, so an old file costs no signatures.
	}
	if *a == *voided(*held) {
		return true
	}
	present, heldPresent := r.Keeper.Signed(a.Statement(), a.Signature), r.Keeper.Signed(held.Statement(), held.Signature)
	if present != heldPresent {
		return present
	}
	return a.Serial > held.Serial
}

func (r *Register) enter(entries []protocol.Entry, from Source) (refused error) {
	var fresh []protocol.Entry
	var checks [][]protocol.Check
	for i := range entries {
		e := &entries[i]
		switch f := r.Firm(e.Name); {
		case f.Admission == nil || f.Admission.Identity != e.Identity:
			refused = errors.Join(refused, refuse(e.Name, protocol.NotAuthorized, "its name and identity have no admission"))
		case !r.IsNews(e) && !r.isRival(e):
		case check(e) != nil:
			refused = errors.Join(refused, refuse(e.Name, protocol.Malformed, check(e)))
		default:
			fresh = append(fresh, *e)
		}
	}
	// The latest goes first, so that a firm's drafts need not follow one another. Our own are in the order that Signed gave them.
	if from != Self {
		slices.SortStableFunc(fresh, func(a, b protocol.Entry) int { return cmp.Compare(b.Serial, a.Serial) })
	}
	for i := range fresh {
		checks = append(checks, signatures(&fresh[i]))
	}
	for i, genuine := range verify(checks, from) {
		e, f := fresh[i], r.Firm(fresh[i].Name)
		flaw := follows(&e, f.Entry)
		switch {
		case !genuine:
			refused = errors.Join(refused, refuse(e.Name, protocol.BadSignature, "its identity did not sign its entry"))
		case r.IsNews(&e) && flaw == nil:
			r.set(e.Name, Firm{f.Admission, &e}, nil)
		case from != Editor && r.isRival(&e):
			branches, joined := r.withRival(&e)
			r.set(e.Name, Firm{f.Admission, joined}, branches)
			if from != Self {
				slog.Warn("a firm has signed entries that contradict each other, and the revocations of each hold", "firm", e.Name)
			}
		case !r.IsNews(&e):
		case from == Operator || from == Self:
			// The firm has told the nodes one thing and the keeper another. That must not spoil the rest of the file.
			slog.Warn("keeping a firm's earlier entry", "firm", e.Name, "cause", flaw)
		default:
			refused = errors.Join(refused, refuse(e.Name, protocol.Malformed, flaw))
		}
	}
	return refused
}

// verify reports which groups of signatures are all genuine. As a rule every one is, and one batch shows it.
func verify(groups [][]protocol.Check, from Source) []bool {
	genuine, all := make([]bool, len(groups)), from == Self || protocol.VerifyOnce(slices.Concat(groups...))
	for i, checks := range groups {
		genuine[i] = all || protocol.VerifyOnce(checks)
	}
	return genuine
}

// IsNews reports whether an entry is later than the one that is held under its name.
func (r *Register) IsNews(e *protocol.Entry) bool {
	held := r.summary(e.Name)
	return !hasEntry(held) || e.Serial > held.serial
}

// Introduces reports whether an entry lists a key, is later than that of a firm that is known or a rival of it, and is signed by it.
// It costs one signature at most. Without the key, any stranger could replay a firm's old entries.
func (r *Register) Introduces(e *protocol.Entry, key protocol.PublicKey) bool {
	lists := slices.ContainsFunc(e.Nodes, func(n protocol.Node) bool { return n.Key == key })
	return lists && (r.IsNews(e) || r.isRival(e)) && check(e) == nil && r.signedBy(e)
}

// signedBy reports whether an entry bears the signature of the identity that its name belongs to.
func (r *Register) signedBy(e *protocol.Entry) bool {
	a := r.Firm(e.Name).Admission
	return a != nil && a.Identity == e.Identity && protocol.VerifyOnce(signatures(e)[:1])
}

// Expelled reports whether the keeper's last word on an identity is an expulsion. Of one that is unknown it is not.
func (r *Register) Expelled(identity protocol.PublicKey) bool {
	return slices.ContainsFunc(r.expulsions, func(a protocol.Admission) bool { return a.Identity == identity })
}

// Nodes is how many the entries list.
func (r *Register) Nodes() int { return r.nodes }

// All returns everything that the register holds, in order of name, and then the rivals.
func (r *Register) All() *protocol.Directory {
	var names []string
	for name := range r.summaries(anyFirm) {
		names = append(names, name)
	}
	all := r.some(names)
	for _, page := range r.rivals(names) {
		all.Entries = append(all.Entries, page.Entries...)
	}
	return all
}

// some leaves out the rivals.
func (r *Register) some(names []string) *protocol.Directory {
	d := new(protocol.Directory)
	for _, name := range names {
		f := r.Firm(name)
		d.Admissions = append(d.Admissions, *f.Admission)
		if f.Entry != nil {
			d.Entries = append(d.Entries, r.Signed(name)[0])
		}
	}
	return d
}

// Admission is the keeper's next word on a name.
func (r *Register) Admission(keeper protocol.PrivateKey, name string, identity protocol.PublicKey, admitted bool) protocol.Admission {
	a := protocol.Admission{Name: name, Identity: identity, Serial: 1, Admitted: admitted}
	if held := r.Firm(name).Admission; held != nil {
		a.Serial = held.Serial + 1
	}
	a.Signature = keeper.Sign(a.Statement())
	return a
}
