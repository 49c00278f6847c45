package ledger

import (
	"slices"

	"example.com/relay/internal/ledger/firms/rows"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// rowQuota bounds the bytes of the wallet's rows.
const rowQuota = 4 << 30

func concernsRows(command wire.Value) bool {
	switch command.(type) {
	case *protocol.Lead, *protocol.Write:
		return true
	}
	return false
}

// onlyRows reports whether an entry is a wallet's housekeeping. A ledger with no payments must not pass for busy.
func onlyRows(commands []*intake.Command) bool {
	return len(commands) > 0 && !slices.ContainsFunc(commands, func(m *intake.Command) bool { return !concernsRows(m.Body) })
}

// rowLimits are the leader's to apply, like all that depends on a disk.
func (l *leader) rowLimits(level space.Level) rows.Limits {
	return rows.Limits{Quota: rowQuota, Disk: level}
}

func (l *leader) tenure(c *caller, now protocol.Instant) *protocol.Tenure {
	return l.book.Rows.Tenure(c.Key, now, l.rowLimits(l.spaceLevel()))
}

// addTenure completes the reply to a command that concerns rows.
func (l *leader) addTenure(c *caller, r *protocol.Reply) {
	tenure := l.tenure(c, l.book.Now())
	r.Body = tenure
	if r.Refusal == protocol.DiskFull && !tenure.Short {
		r.Refusal = protocol.OverLimit
	}
}

func (l *leader) readRows(c *caller, request wire.Value, now protocol.Instant, work *int) (wire.Value, protocol.Refusal) {
	if m := l.directory.Member(c.Name); !c.Wallet && (m == nil || !c.Waits || m.For != l.ledger.Wallet) {
		return nil, protocol.NotAuthorized
	}
	list, ok := request.(*protocol.List)
	if !ok {
		return l.tenure(c, now), protocol.OK
	}
	if list.Since != 0 {
		page := l.book.Rows.Changes(c.Key, *l.tenure(c, now), list.Since, l.chunk)
		if page == nil {
			return nil, protocol.NotFound
		}
		*work += len(page.Rows) / 4 // Most are still in memory.
		return page, protocol.OK
	}
	page := l.book.Rows.List(c.Key, list, l.chunk)
	page.Tenure = *l.tenure(c, now)
	*work += len(page.Rows) / 16 // They lie side by side, and are not decoded.
	return page, protocol.OK
}
