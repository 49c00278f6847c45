package accounts

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/fees"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// Tariffs lists what the provider charges.
func (o *Office) Tariffs(ctx context.Context) ([]client.Tariff, error) {
	var schedule fees.Schedule
	err := o.view(ctx, schedule.Follow)
	return shown(schedule.Rules), err
}

func shown(rules []fees.Rule) []client.Tariff {
	all := []client.Tariff{}
	for _, r := range rules {
		all = append(all, client.Tariff{To: r.To, Fixed: int64(r.Fixed), BasisPoints: int64(r.BasisPoints), Most: int64(r.Most)})
	}
	return all
}

// ChangeTariffs replaces that with what edit makes of it, and returns the result. No other change comes in between. It is given the network's ledgers.
func (o *Office) ChangeTariffs(ctx context.Context, ledgers []client.Ledger, edit func([]client.Tariff) ([]client.Tariff, error)) (all []client.Tariff, _ error) {
	err := o.alone(ctx, func() (err error) {
		var old fees.Schedule
		if err = o.view(ctx, old.Follow); err != nil {
			return err
		}
		if all, err = edit(shown(old.Rules)); err != nil {
			return err
		}
		next, err := scheduleOf(all, shown(old.Rules), ledgers)
		if err != nil {
			return err
		}
		return o.replaceFees(ctx, &old, next)
	})
	return all, err
}

// scheduleOf lets an old tariff stay though its ledger has left the network.
func scheduleOf(all, old []client.Tariff, ledgers []client.Ledger) (*fees.Schedule, error) {
	next := new(fees.Schedule)
	for i, t := range all {
		switch unknown := CheckLedger(t.To, ledgers); {
		case unknown != nil && !slices.Contains(old, t):
			return nil, unknown
		case slices.ContainsFunc(all[:i], func(other client.Tariff) bool { return other.To == t.To }):
			return nil, wallet.Refuse(protocol.Malformed, "there are two tariffs for %s: keep one", cmp.Or(t.To, anyLedger))
		case min(t.Fixed, t.Most) < 0 || max(t.Fixed, t.Most) > int64(protocol.MaxAmount) || t.BasisPoints < 0 || t.BasisPoints > fees.Whole:
			return nil, wallet.Refuse(protocol.BadAmount, "fixed and most must be from 0 to %d, and basis_points from 0 to %d", protocol.MaxAmount, fees.Whole)
		}
		next.Rules = append(next.Rules, fees.Rule{To: t.To, Tariff: fees.Tariff{Fixed: protocol.Amount(t.Fixed), BasisPoints: uint64(t.BasisPoints), Most: protocol.Amount(t.Most)}})
	}
	return next, nil
}

// CheckLedger refuses a tariff's ledger, unless that is empty or one of the network's.
func CheckLedger(to string, ledgers []client.Ledger) error {
	if to == "" || slices.ContainsFunc(ledgers, func(l client.Ledger) bool { return l.ID == to }) {
		return nil
	}
	return wallet.Refuse(protocol.UnknownLedger, "the network has no ledger %.64q", to)
}

func (o *Office) replaceFees(ctx context.Context, old, next *fees.Schedule) error {
	logged := map[string]bool{}
	for _, r := range slices.Concat(next.Rules, old.Rules) {
		if t := next.To(r.To); t != old.To(r.To) && !logged[r.To] {
			logged[r.To] = true
			if err := o.log(ctx, customer.Deed{By: Provider, Action: "set-fee", Subject: cmp.Or(r.To, anyLedger), Text: o.describe(t)}); err != nil {
				return err
			}
		}
	}
	return refusalOfRows(o.rows.Do(ctx, next.Save))
}

const anyLedger = "any ledger"

func (o *Office) describe(t fees.Tariff) string {
	text := fmt.Sprintf("%s %s and %s%%", client.Decimal(int64(t.Fixed), o.ledger.Scale), o.ledger.Asset, client.Decimal(int64(t.BasisPoints), 2))
	if t.Most != 0 {
		text += ", at most " + client.Decimal(int64(t.Most), o.ledger.Scale)
	}
	return text
}
