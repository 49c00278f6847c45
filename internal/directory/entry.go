package directory

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Bounds on an entry, since every node keeps every firm's.
const (
	maxNodes       = 16
	maxGrants      = 32
	maxRevocations = 64
	maxFeatures    = 32
	maxText        = 256

	// MaxScale is the most decimal places that a ledger can have.
	MaxScale = 18
	// maxBound keeps sums of bounds, such as a connector's gap, from wrapping round to a negative time.
	maxBound = 24 * time.Hour
)

// reserved are the parts after a slash that name a firm of its own. Any other names one of a ledger's
// nodes. So no two firms can list the same node, whatever names the keeper admits.
var reserved = map[string]protocol.Role{"wallet": protocol.WalletRole, "standby": protocol.ClientRole, "monitor": protocol.ClientRole}

// Reserved reports whether a part after a slash is one of those.
func Reserved(part string) bool { return reserved[part] != 0 }

func validFirm(name string, role protocol.Role) bool {
	owner, part, divided := strings.Cut(name, "/")
	if !protocol.ValidName(owner) || len(name) > protocol.MaxName || role == 0 {
		return false
	}
	return divided && reserved[part] == role || !divided && role != protocol.WalletRole
}

func validNode(e *protocol.Entry, name string) bool {
	if e.Role != protocol.LedgerRole {
		return name == e.Name
	}
	part, ours := strings.CutPrefix(name, e.Name+"/")
	return ours && protocol.ValidName(part) && !Reserved(part) && len(name) <= protocol.MaxName
}

func nodeNames(e *protocol.Entry) (names []string) {
	for _, n := range keyed(e) {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	return names
}

// check says what is wrong with an entry, apart from its signatures.
func check(e *protocol.Entry) error {
	long := func(text string) bool { return len(text) > maxText }
	switch {
	case !validFirm(e.Name, e.Role):
		return fmt.Errorf("a %v cannot have that name: use letters, digits, - and _", e.Role)
	case e.Identity == protocol.PublicKey{}:
		return errors.New("a key of zeros stands for nobody, and anybody can sign for it")
	case len(e.Nodes) > maxNodes || len(e.Grants) > maxGrants || len(e.Revocations) > maxRevocations ||
		len(e.Features) > maxFeatures || slices.ContainsFunc(e.Features, long):
		return errors.New("it lists too much")
	case !readsBack(e):
		return errors.New("it has a value that the protocol does not know")
	case len(e.Nodes) == 0 || len(slices.Compact(nodeNames(e))) < len(keyed(e)):
		return errors.New("it must list a node, and each only once")
	case (e.Abilities != nil) != (e.Role == protocol.LedgerRole):
		return errors.New("a ledger must publish its abilities, and nobody else has any")
	case StandbyOf(e) != nil && !validStandby(StandbyOf(e)):
		return errors.New("its standby needs an address, a shorter name, and no key of its own")
	}
	for _, n := range keyed(e) {
		if !validNode(e, n.Name) || long(n.Address) || long(n.API) {
			return fmt.Errorf("it cannot have a node named %.64q, or one with such an address", n.Name)
		}
	}
	for _, g := range e.Grants {
		if g.Identity != e.Identity || g.Name != e.Name || g.Key.Kind != protocol.Ed25519 || g.Key.Value == [32]byte{} {
			return errors.New("each grant must be the firm's own, of an Ed25519 key")
		}
	}
	if err := checkKeys(e); err != nil || e.Role != protocol.LedgerRole {
		return err
	}
	return checkAbilities(e.Abilities)
}

// checkKeys says which key an entry lacks.
func checkKeys(e *protocol.Entry) error {
	for _, n := range keyed(e) {
		if n.Key == (protocol.PublicKey{}) || e.Revoked(n.Key.Key()) {
			return fmt.Errorf("%s needs a key that is not revoked", n.Name)
		}
	}
	if e.Role == protocol.LedgerRole || e.Role == protocol.ClientRole {
		return nil
	}
	// So there is always a key for terms to name.
	if e.Newest(protocol.Signing, protocol.Never) == nil || e.Newest(protocol.Letters, protocol.Never) == nil {
		return errors.New("it must grant a key for signing and one for letters, with no end")
	}
	return nil
}

// readsBack reports whether an entry could be read from a link and from a disk. JSON can hold more than either.
func readsBack(e *protocol.Entry) bool {
	return wire.Decode(wire.Encode(e), new(protocol.Entry)) == nil && wire.Unmarshal(wire.Marshal(e), new(protocol.Entry)) == nil
}

func checkAbilities(a *protocol.Abilities) error {
	switch {
	case a.Scale < 0 || a.Scale > MaxScale:
		return fmt.Errorf("the scale must be from 0 to %d", MaxScale)
	case min(a.Message, a.Commit, a.Failover, a.Skew) < 0: // It would come off the time that connectors have to claim.
		return errors.New("no bound can be negative")
	case max(a.Message, a.Commit, a.Failover, a.Skew) > maxBound:
		return errors.New("no bound can be longer than a day")
	case max(len(a.Asset), len(a.Modes), len(a.Locks), len(a.Seals), len(a.Contract)) > protocol.MaxName:
		return errors.New("it lists too much")
	}
	return nil
}

// follows says why running nodes could not move to an entry from the firm's earlier one, which may be nil.
func follows(e, was *protocol.Entry) error {
	switch {
	case was == nil:
	case e.Role != was.Role:
		return errors.New("it has another role: give the newcomer a name of its own")
	case was.Partner != nil && (e.Partner == nil || *e.Partner != *was.Partner):
		return errors.New("a ledger and its wallet are partners for good")
	case slices.Contains(nodeNames(was), e.Name+"/operator") && !slices.Contains(nodeNames(e), e.Name+"/operator"):
		return errors.New("a ledger must keep its operator")
	case len(Voters(e)) == 0 && len(Voters(was)) > 0:
		return errors.New("a ledger must keep a replica that votes")
	case e.Role == protocol.LedgerRole && (e.Abilities.Asset != was.Abilities.Asset || e.Abilities.Scale != was.Abilities.Scale):
		return errors.New("it has another asset or scale: that is a new ledger, and needs a new name")
	case revives(e, was):
		return errors.New("it brings back a key that has been revoked, so it was made from an old copy")
	}
	return nil
}

// CheckNext says why nodes would not take an entry from a firm whose last, if any, they hold.
func CheckNext(e, last *protocol.Entry) error {
	err := check(e)
	if err == nil {
		err = follows(e, last)
	}
	if err != nil {
		return fmt.Errorf("the entry of %s: %w", e.Name, err)
	}
	return nil
}

// signatures are what make an entry genuine. Its own covers its grants, but those for signing must also stand alone, in receipts.
func signatures(e *protocol.Entry) []protocol.Check {
	checks := []protocol.Check{{Key: e.Identity, Hash: e.Statement(), Signature: e.Signature}}
	for i := range e.Grants {
		if e.Grants[i].Use == protocol.Signing {
			checks = append(checks, e.Grants[i].Check())
		}
	}
	return checks
}
