package cli

import (
	"cmp"
	"math/big"
	"strconv"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/text/pattern"
	"example.com/relay/protocol"
)

// A currency reads and writes one ledger's amounts as people do: 1,250.00 KES.
type currency client.Ledger

func (c currency) format(amount int64) string { return c.group(client.Decimal(amount, c.Scale)) }

// group parts a decimal number's thousands, and names the asset.
func (c currency) group(text string) string {
	whole, _, _ := strings.Cut(text, ".")
	for i := len(whole) - 3; i > 0 && text[i-1] != '-'; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return strings.TrimSpace(text + " " + c.Asset)
}

// Commas and spaces only ever separate thousands: to read 12,50 as 1250 would be a costly guess.
var (
	amountSyntax = pattern.Lazy(`^(\pL\S*? ?)??(\d+|[1-9]\d{0,2}(?:,\d{3})+|[1-9]\d{0,2}(?: \d{3})+)(?:\.(\d+))? ?(\pL.*)?$`)
	// In half of the world 5.000 is five thousand, and 5,000 is five.
	twoReadings = pattern.Lazy(`^([1-9]\d{0,2})([.,])(\d{3})$`)
)

// parse never rounds, and never guesses. The asset may come first, come last or be left out, but not be wrong.
func (c currency) parse(text string) (int64, error) {
	text = strings.Join(strings.Fields(text), " ")
	number := text
	if n := len(c.Asset); len(text) > n && strings.EqualFold(text[:n], c.Asset) {
		number = strings.TrimSpace(text[n:])
	}
	parts := amountSyntax().FindStringSubmatch(number)
	if parts == nil {
		return 0, refusal(protocol.BadAmount, "%q is not an amount: write it like %s", text, c.format(125000))
	}
	if asset := cmp.Or(strings.TrimSpace(parts[1]), parts[4]); parts[1] != "" || asset != "" && !strings.EqualFold(asset, c.Asset) {
		return 0, refusal(protocol.BadAmount, "%s holds %s, not %s", c.ID, c.Asset, asset)
	}
	if err := c.unambiguous(strings.TrimSpace(strings.TrimSuffix(number, parts[4]))); err != nil {
		return 0, err
	}
	whole, fraction := strings.NewReplacer(",", "", " ", "").Replace(parts[2]), strings.TrimRight(parts[3], "0")
	if len(fraction) > c.Scale {
		return 0, refusal(protocol.BadAmount, "%s is finer than the smallest unit, %s", text, c.format(1))
	}
	amount, err := strconv.ParseInt(whole+fraction+strings.Repeat("0", c.Scale-len(fraction)), 10, 64)
	if err != nil || !protocol.Amount(amount).Valid() {
		return 0, refusal(protocol.BadAmount, "%s is not between %s and %s", text, c.format(1), c.format(int64(protocol.MaxAmount)))
	}
	return amount, nil
}

// unambiguous lets 5,000 pass in an asset that nobody writes with three decimals, since that is how we print it.
func (c currency) unambiguous(number string) error {
	parts := twoReadings().FindStringSubmatch(number)
	if parts == nil || parts[2] == "," && c.Scale < 3 {
		return nil
	}
	if len(strings.TrimRight(parts[3], "0")) > c.Scale { // One of its readings is no amount, and the other is a thousand times as much.
		return refusal(protocol.BadAmount, "%s is finer than the smallest unit, %s: round it, or leave the point out if it marks thousands", number, c.format(1))
	}
	small := strings.TrimSuffix(strings.TrimRight(parts[1]+"."+parts[3], "0"), ".")
	if twoReadings().MatchString(small) {
		small += "0"
	}
	return refusal(protocol.BadAmount, "%s can be read in two ways: write %s %s, or %s %[3]s", number, parts[1]+parts[3], c.Asset, small)
}

// currencies are those of a network's ledgers.
type currencies []client.Ledger

func currenciesOf(d *config.Directory) (all currencies) {
	for _, l := range d.Ledgers {
		all = append(all, client.Ledger{ID: l.ID, Asset: l.Asset, Scale: l.Scale})
	}
	return all
}

// of takes a ledger, or the address of an account on it.
func (all currencies) of(address string) (currency, error) {
	id, _, _ := strings.Cut(address, ":")
	for _, l := range all {
		if l.ID == id {
			return currency(l), nil
		}
	}
	return currency{ID: id}, refusal(protocol.UnknownLedger, "the network has no ledger %q", id)
}

// format falls back on the bare number for a ledger that is no longer listed.
func (all currencies) format(address string, amount int64) string {
	c, _ := all.of(address)
	return c.format(amount)
}

// formatTotal is format for a sum that may be beyond 64 bits.
func (all currencies) formatTotal(address string, sum *big.Int) string {
	c, _ := all.of(address)
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(c.Scale)), nil)
	return c.group(new(big.Rat).SetFrac(sum, unit).FloatString(c.Scale))
}

func (all currencies) parse(address string, words ...string) (int64, error) {
	c, err := all.of(address)
	if err != nil {
		return 0, err
	}
	return c.parse(strings.Join(words, " "))
}
