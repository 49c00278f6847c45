package link

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A member may have two nodes, of which only the active one listens. Each shows its duty in its certificate, so that
// one which was only paused or cut off cannot take a link back from its successor.

// outrankedFor is how long a refused connection stays open. That is time for its one message, and its dialler's pause.
const outrankedFor = time.Second

// SetDuty must come before Listen or Send. It is for one of a member's two nodes.
func (m *Mesh) SetDuty(key protocol.PrivateKey, member string, duty config.Duty) error {
	subject := pkix.Name{CommonName: duty.WaitingName(member)}
	if duty.Rank != 0 {
		subject.SerialNumber = strconv.FormatUint(duty.Rank, 10)
	}
	own, err := numberedCredentials(key, m.directory.Load(), m.own.Load().serial, subject)
	m.own.Store(own)
	return err
}

// dutyIn reads the certificate of one of a member's nodes.
func dutyIn(certificate *x509.Certificate, member string) (duty config.Duty, waiting bool) {
	subject := certificate.Subject
	duty.Second = subject.CommonName == config.SecondOf(member)
	if subject.CommonName != duty.WaitingName(member) {
		return duty, false
	}
	duty.Rank, _ = strconv.ParseUint(subject.SerialNumber, 10, 64) // A waiting node has none.
	return duty, duty.Rank == 0
}

// holder returns the member that has shown a certificate with some key, or nil.
func holder(directory *config.Directory, certificate *x509.Certificate, key protocol.PublicKey) *config.Member {
	member := directory.Holder(key)
	if member == nil || member.For != "" {
		return nil
	}
	if duty, waiting := dutyIn(certificate, member.Name); waiting {
		return directory.Member(duty.WaitingName(member.Name))
	}
	return member
}

// meet notes which of the peer's nodes is at the other end. It comes before the connection is served.
func (c *conn) meet(peer *config.Member, certificate *x509.Certificate) {
	duty, _ := dutyIn(certificate, peer.Principal())
	c.machine = duty.Machine(peer.Principal())
	if peer.Standby != "" {
		c.rank.Store(duty.Rank)
	}
}

// turnsAway refuses a new connection, and reports true, if the peer has a link from a later active node.
func (p *peer) turnsAway(accepted *conn) bool {
	i := slices.IndexFunc(p.conns, func(c *conn) bool { return c.rank.Load() > accepted.rank.Load() && c.ctx.Err() == nil })
	if i >= 0 {
		accepted.write(appendFrame(borrow(), &protocol.Outranked{Rank: p.conns[i].rank.Load()}))
		time.AfterFunc(outrankedFor, accepted.close)
	}
	return i >= 0
}

// searchNodes is search at each of a member's addresses at once. A node that has died in silence must not hide its successor.
func (m *Mesh) searchNodes(ctx context.Context, want *config.Member, try attempt) bool {
	own := m.own.Load().subject
	first, second := own.CommonName == config.Duty{}.WaitingName(want.Name), own.CommonName == config.SecondOf(want.Name)
	if own.SerialNumber == "" { // A waiting node calls its partner. An active wallet calls itself, and must not get that.
		first, second = second, first
	}
	switch {
	case want.Standby == "", first:
		return m.search(ctx, want.Address, try)
	case second:
		return m.search(context.WithValue(ctx, toStandby{}, true), want.Standby, try)
	}
	ctx, stop := context.WithCancel(context.WithValue(ctx, pickedUp{}, new(atomic.Pointer[time.Time])))
	defer stop()
	var failed atomic.Int32
	found := make(chan bool, 2)
	// A node that refuses may be about to take over from one that does not answer, so it is tried for as long as that one is.
	look := func(ctx context.Context, address string) {
		ok := m.search(ctx, address, try)
		for last := !ok && failed.Add(1) == 2; !ok && !last && ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-time.After(dialEvery):
				ok = !otherPickedUp(ctx) && rationOf(ctx).await(ctx) && m.search(ctx, address, try)
			}
		}
		stop()
		found <- ok
	}
	go look(context.WithValue(ctx, toStandby{}, true), want.Standby)
	look(ctx, want.Address)
	one, other := <-found, <-found
	return one || other
}

// pickedUp keys the time at which either of a member's nodes last took a dial's call.
type pickedUp struct{}

func notePickedUp(ctx context.Context) {
	if at, ok := ctx.Value(pickedUp{}).(*atomic.Pointer[time.Time]); ok {
		at.Store(new(time.Now()))
	}
}

// otherPickedUp reports whether to leave one node alone, since a handshake with the other has lately begun. Attempts are what make a starved
// machine's handshakes slow. The other may only be paused, but its successor then calls us.
func otherPickedUp(ctx context.Context) bool {
	at, ok := ctx.Value(pickedUp{}).(*atomic.Pointer[time.Time])
	return ok && at.Load() != nil && time.Since(*at.Load()) < dialTimeout
}

// toStandby marks the context of a dial to a member's second address.
type toStandby struct{}

// machineAt names the node that a dial is for.
func machineAt(ctx context.Context, want *config.Member) string {
	return config.Duty{Second: ctx.Value(toStandby{}) != nil}.Machine(want.Name)
}
