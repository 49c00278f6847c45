package prices

import (
	"errors"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// Frozen reports whether a ledger's operator has frozen our account.
func (d *Desk) Frozen(ledger string) bool { return d.frozen[ledger] }

// Freeze withdraws every pair from or to a ledger, firm or not, or offers them again. The wallets must then be told.
func (d *Desk) Freeze(now protocol.Instant, ledger string, frozen bool) {
	if d.frozen == nil {
		d.frozen = map[string]bool{}
	}
	d.frozen[ledger] = frozen
	d.issue(now, d.offer())
}

func (d *Desk) stopped(pair *protocol.Pair) bool { return d.frozen[pair.From] || d.frozen[pair.To] }

// readPrice gives a fed price that is written as a decimal its rate.
func (d *Desk) readPrice(p *client.Price) error {
	from, to := d.config.Network.Ledger(p.From), d.config.Network.Ledger(p.To)
	switch {
	case p.Price == "" || from == nil || to == nil:
		return nil
	case p.Rate == nil:
		rate, err := config.ParsePrice(p.Price, from, to)
		p.Rate = rate[:]
		return err
	case len(p.Rate) == 2 && p.Rate[0] != 0 && p.Rate[1] != 0 && p.Price == config.FormatPrice([2]uint64(p.Rate), from, to): // As it was shown.
		return nil
	}
	return errors.New("give a rate or a price, and not both")
}
