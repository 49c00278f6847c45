package audit

import (
	"slices"

	"example.com/relay/internal/local"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// leastGoodTime is how early a signature must be on the best of networks.
const leastGoodTime workload.Millis = 500

// checkTimely is rule 6. A receiver signs when its action falls due: if the
// driver had to wait for a slow wallet to take the signature, that is no excuse.
func (p *payment) checkTimely() {
	if !p.Action.Signs() || p.delivered() || slices.ContainsFunc(p.attempts, p.undecided) || p.excused() {
		return
	}
	b := p.a.Network.Bounds
	goodTime := max(leastGoodTime, workload.Millis(2*(b.MessageMS+b.SkewMS)+b.CommitMS))
	for _, o := range p.a.receivers[p.number] {
		signed := p.Due(p.a.Zero, o.at)
		if o.at != 0 && goodTime.After(signed) <= p.deadline && !p.walletWasOut(o, signed) {
			p.breach(TimelyUnpaid, "the receiver signed %v before the deadline, and was not paid; %s", p.deadline.Sub(signed), o.sent(signed))
			return
		}
	}
}

// sent says how long the driver kept a signature, for want of a CPU or of a free connection to the wallet.
func (o *offer) sent(signed protocol.Instant) string {
	if o.accepted == 0 {
		return "the driver never sent that"
	}
	return "the driver sent that after " + o.accepted.Sub(signed).String()
}

// walletWasOut reports whether the receiver's wallet was down, paused or cut
// off at some time between a signature and the deadline.
func (p *payment) walletWasOut(o *offer, signed protocol.Instant) bool {
	wallet := local.Wallet(p.a.Ledger(p.Receiver).ID)
	return slices.ContainsFunc(p.a.faults, func(f history.Fault) bool {
		switch {
		case f.From > p.deadline || f.To < signed:
			return false
		case f.Do == "partition":
			return p.cutOff(wallet, o, max(f.From, signed))
		}
		return (f.Do == "kill" || f.Do == "pause" || f.Do == "flood") && slices.Contains(f.Nodes, wallet)
	})
}

// cutOff reports whether the partitions of one instant leave a wallet without
// its customers, without its ledger, or with no more notaries than may be faulty.
// A lesser cut is for the system to get round.
func (p *payment) cutOff(wallet string, o *offer, at protocol.Instant) bool {
	const customers = "" // They are among the peers of a partition that names none.
	reaches := func(peer string) bool {
		return !slices.ContainsFunc(p.a.faults, func(f history.Fault) bool {
			return f.Do == "partition" && f.From <= at && at <= f.To && (drops(&f, wallet, peer) || drops(&f, peer, wallet))
		})
	}
	ledger, replicas := p.a.Ledger(p.Receiver), 0
	for i := range ledger.Copies() {
		if reaches(local.Replica(ledger.ID, i)) {
			replicas++
		}
	}
	if !reaches(customers) || replicas == 0 {
		return true
	}
	i := slices.IndexFunc(p.attempts, func(s *step) bool { return s.terms.id == o.payment })
	if i < 0 || p.a.committees[p.attempts[i].terms.Committee] == nil {
		return false
	}
	members, notaries := p.a.committees[p.attempts[i].terms.Committee].Members, 0
	for _, m := range members {
		if holder := p.a.directory.Identified(m.Identity); holder == nil || reaches(holder.Name) {
			notaries++
		}
	}
	return notaries <= (len(members)-1)/3
}

// drops reports whether a partition has one node as a target and another as a peer.
func drops(f *history.Fault, target, peer string) bool {
	if len(f.Peers) == 0 {
		return slices.Contains(f.Nodes, target) && !slices.Contains(f.Nodes, peer)
	}
	return slices.Contains(f.Nodes, target) && slices.Contains(f.Peers, peer)
}

// checkGaps is the first half of rule 7, for the honest payee of an escrow.
func (p *payment) checkGaps(in *step) {
	b := p.a.Network.Bounds
	least := workload.Millis(2*(b.MessageMS+b.CommitMS+b.SkewMS) + b.DownMS).Duration()
	for _, out := range in.onward {
		gap := in.expiry.Sub(out.expiry)
		if in.terms.Mode == protocol.Universal && (gap <= 0 || gap < least) {
			p.breach(ShortGap, "%s left itself %v to claim in, and needs %v", in.payee, gap, least)
		}
	}
}

// checkAnswer is the second half of rule 7. No fault and no window excuses it.
func (p *payment) checkAnswer() {
	switch told := max(p.toldPaid, p.toldRefused, p.toldRefunded); {
	case told == 0:
		p.breach(Unanswered, "the sender had not been told how it ended, %v after the deadline", p.a.Run.End.Sub(p.deadline))
	case told > p.a.due:
		p.breach(AnsweredLate, "the sender was told how it ended %v after the deadline", told.Sub(p.deadline))
	}
	if p.toldRefused != 0 && len(p.steps) > 0 {
		p.breach(RefusedButLocked, "the sender was told that no money was ever locked, and some was")
	}
}
