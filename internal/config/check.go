package config

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/relay/protocol"
)

// minRetention keeps a payment's evidence until long after anyone is looking for who stalled it.
const minRetention = 24 * time.Hour

// A review gathers all that is wrong with a configuration, so that one look is enough.
type review struct {
	*Node
	text     []byte
	problems []error
}

// need notes a problem with a setting, such as connector.pairs.0.fee, unless ok.
func (r *review) need(ok bool, setting, format string, args ...any) bool {
	if !ok {
		r.problems = append(r.problems, fmt.Errorf("%s:%d: %s", r.Path, lineOf(r.text, setting), fmt.Sprintf(format, args...)))
	}
	return ok
}

func (n *Node) check(text []byte) error {
	r, self := &review{Node: n, text: text}, n.Self()
	if !r.need(self != nil, "name", "%s does not list %q: have the keeper add its entry with \"relay directory add\" and send you that file. A wallet's ledger must also name it as its partner", n.Resolve(n.Directory), n.Name) ||
		!r.need(self.Key == n.Key.Public(), "key_file", "this key is %s, and the directory lists %s for %s: "+
			"use that key's file, or give the node a new one with \"relay keygen --replace\"", n.Key.Public(), self.Key, n.Name) {
		return errors.Join(r.problems...)
	}
	r.need(n.ownIdentity(), "directory", "the directory lists %s under the identity %s, which its key has not agreed to", n.Name, self.Identity())
	r.need(!n.Duty.Second || n.Partnered(), "name", "%s does not list %q: add its firm's new entry with \"relay directory add\"", n.Resolve(n.Directory), n.Machine())
	r.need(n.Data != "", "data", "say where to write, as in data = 'data'")
	if self.Role != Client {
		r.address("listen", n.Listen)
	}
	if n.Admin != nil {
		r.address("admin.listen", n.Admin.Listen)
		r.token("admin.token_file", n.Admin.TokenFile)
	}
	sections := map[Role]bool{Replica: n.Ledger != nil, Notary: n.Notary != nil, Connector: n.Connector != nil, Wallet: n.Wallet != nil}
	for role, has := range sections {
		standby := role == Connector && self.Role == Client
		r.need(has || role != self.Role || role == Notary, "name",
			"the directory lists %s as a %s, so add a [%[2]s] section", n.Name, role)
		r.need(!has || role == self.Role || standby, string(role),
			"the directory lists %s as a %s, so remove the [%s] section", n.Name, self.Role, role)
	}
	r.need(n.Retention.Duration == 0 || self.Role == Replica && n.Retention.Duration >= min(minRetention, n.KeepsFor()), "retention",
		"only a ledger's replica has a retention, and it must be at least '24h': remove this line to keep everything")
	keeps := self.Role == Replica || self.Role == Notary
	r.need(n.Horizon.Duration == 0 || keeps && n.Horizon.Duration >= minHorizon, "horizon",
		"only a ledger's replica or a notary has a horizon, and it must be at least '1s': remove this line to keep a day at hand")
	r.need(n.Beat.Duration == 0 || keeps && n.Beat.Duration > 0 && n.Beat.Duration <= protocol.LongestBeat, "beat",
		"only a ledger's replica or a notary has a beat, and it must be at most '%v': remove this line to have it follow the load", protocol.LongestBeat)
	r.need(n.Archive == "" || keeps, "archive", "only a ledger's replica or a notary has an archive: remove this line")
	r.need(n.Store == nil || keeps, "store", "only a ledger's replica or a notary has a store: remove this section")
	r.store()
	if t := n.Trust; t != nil {
		r.need(t.F >= 0, "trust.f", "f must not be negative: with f = 1, a committee has four members")
		r.need(len(t.Notaries) <= protocol.MaxNotaries, "trust.notaries", "name at most %d notaries", protocol.MaxNotaries)
	}
	if l := n.Ledger; l != nil {
		r.need(l.Customers == 0 || l.CustomerOwner != protocol.PublicKey{}, "ledger.customer_owner",
			"nobody could ever spend from the customers' accounts: give the identity of the ledger's wallet")
	}
	if n.Notary != nil {
		r.need(n.Notary.MaxCommittees > 0, "notary.max_committees", "max_committees must be at least 1: to leave, set draining = true")
		moved := n.Notary.MovedUntil()
		r.need(n.Notary.MovedThrough == "" || moved > 0 && moved.Time().Before(time.Now()), "notary.moved_through",
			"moved_through must be a day that is over, written as the archive's folders are, such as '2026-12-31'")
	}
	if n.Wallet != nil {
		r.wallet(n.Wallet)
	}
	if n.Bank != nil {
		r.bank(n.Bank)
	}
	if n.Webhook != nil {
		r.webhook(n.Webhook)
	}
	if n.Connector != nil {
		r.connector(n.Connector)
	}
	r.exposure()
	slices.SortFunc(r.problems, func(a, b error) int { return strings.Compare(a.Error(), b.Error()) })
	return errors.Join(r.problems...)
}

// ownIdentity reports whether the node is listed under its own firm's identity. If it
// remembers nothing, the keeper could list its key under another, but could not make the proof.
func (n *Node) ownIdentity() bool {
	self := n.Self()
	return n.Remembered.Firm(self.Firm.Name).Admission != nil || self.Key.Signed(protocol.Possession(self.Identity(), n.Name), self.proof)
}

func (r *review) address(setting, address string) {
	r.need(validAddress(address), setting,
		"%s is %q: write HOST:PORT, such as '127.0.0.1:7000', or ':7000' for every interface", setting, address)
}

func validAddress(address string) bool {
	_, port, _ := net.SplitHostPort(address)
	_, err := strconv.ParseUint(port, 10, 16)
	return err == nil
}

func (r *review) token(setting, path string) {
	_, err := ReadToken(r.Resolve(path))
	r.need(err == nil, setting, "%v: make one with \"openssl rand -hex 32\"", err)
}

func (r *review) wallet(w *WalletSettings) {
	r.address("wallet.listen", w.Listen)
	r.token("wallet.token_file", w.TokenFile)
	r.need(0 <= w.MaxLock.Duration && w.MaxLock.Duration <= LongestLock, "wallet.max_lock", "max_lock must be positive, and at most '1h'")
	var err error
	r.served, err = r.Certificate()
	r.need(err == nil, "wallet.cert_file", "%v", err)
	_, err = r.ClientTLS()
	r.need(err == nil, "wallet.ca_file", "%v", err)
	r.need(!w.OpenPayments || r.Self().API != "", "wallet.open_payments",
		"Open Payments needs this wallet's public URL: add it to the directory, as \"api\"")
}

func (r *review) webhook(w *Webhook) {
	r.need(r.Wallet != nil || r.Connector != nil, "webhook", "only a wallet or a connector has news to post: remove the [webhook] section")
	u, err := url.Parse(w.URL)
	r.need(err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "", "webhook.url",
		"the webhook's url must start with http:// or https://")
	_, err = r.OldWebhookSecret()
	r.need(err == nil, "webhook.old_secret_file", "%v", err)
	_, err = r.WebhookSecret()
	r.need(err == nil, "webhook.secret_file", "%v: make one with \"openssl rand -base64 32\"", err)
}

func (r *review) connector(c *ConnectorSettings) {
	r.need(c.Downtime.Duration >= 0, "connector.downtime", "downtime must not be negative: '5s' allows for a restart")
	r.need(c.MaxHold.Duration > 0, "connector.max_hold", "say how long one payment may lock money, as in max_hold = '1h'")
	r.need(len(c.Pairs) <= protocol.MaxPairs, "connector.pairs", "wallets ignore a list of more than %d pairs", protocol.MaxPairs)
	r.need(c.SlowestLineKbit >= 0 && c.SlowestLineKbit <= 10_000_000, "connector.slowest_line_kbit", "write a speed in kbit/s, from 1 to 10000000")
	r.need(c.UniversalPercent >= 0 && c.UniversalPercent <= 100, "connector.universal_percent", "write a percentage from 1 to 100, or set atomic_only = true")
	r.need(c.PriceBand >= 0 && c.PriceBand <= 10_000, "connector.price_band", "write a percentage from 1 to 10000")
	if c.DeskTokenFile != "" {
		r.token("connector.desk_token_file", c.DeskTokenFile)
	}
	r.need(c.Cover.Duration >= 0, "connector.cover", "cover must not be negative")
	for ledger, t := range c.Treasury { // The token may be missing or have ended, and the connector must start all the same.
		r.need(t.TokenFile != "", "connector.treasury."+ledger, "name the file that has the account's token, as in token_file = '%s.token'", ledger)
	}
	for ledger, floor := range c.Floor {
		r.need(floor >= 0, "connector.floor."+ledger, "a floor must not be negative")
	}
	for ledger, ceiling := range c.Ceiling {
		r.need(ceiling > c.Floor[ledger] && ceiling.Valid(), "connector.ceiling."+ledger, "a ceiling must be an amount above the floor")
	}
	err := c.Limits.Check()
	r.need(err == nil, "connector.limits", "%v", err)
	for i, p := range c.Pairs {
		at := fmt.Sprintf("connector.pairs.%d.", i)
		twin := slices.ContainsFunc(c.Pairs[:i], func(q Pair) bool { return q.From == p.From && q.To == p.To })
		r.need(p.From != p.To, at+"to", "a pair joins two different ledgers")
		r.need(!twin, at+"from", "there is already a pair from %s to %s: keep one", p.From, p.To)
		r.rate(p, at)
		r.need(p.Largest >= 0, at+"largest", "the largest payment must not be negative")
		r.need(p.Fee >= 0, at+"fee", "the fee must not be negative")
		r.need(0 <= p.Firm.Duration && p.Firm.Duration <= time.Hour, at+"firm", "a price can be firm for at most an hour")
	}
}

// UnknownLedgers maps each of a connector's settings that names a ledger outside the directory to that ledger.
func (n *Node) UnknownLedgers() map[string]string {
	if n.Connector == nil {
		return nil
	}
	named := map[string]string{}
	for i, p := range n.Connector.Pairs {
		named[fmt.Sprintf("connector.pairs.%d.from", i)] = p.From
		named[fmt.Sprintf("connector.pairs.%d.to", i)] = p.To
	}
	for id := range n.Connector.Treasury {
		named["connector.treasury."+id] = id
	}
	if home := n.Connector.Home; home != "" {
		named["connector.home"] = home
	}
	for setting, amounts := range map[string]map[string]protocol.Amount{"low_liquidity": n.Connector.LowLiquidity, "floor": n.Connector.Floor, "ceiling": n.Connector.Ceiling} {
		for id := range amounts {
			named["connector."+setting+"."+id] = id
		}
	}
	maps.DeleteFunc(named, func(_, id string) bool { return n.Network.Ledger(id) != nil })
	return named
}

// CheckLedgers refuses the names of unknown ledgers, but for those excused, as mistakes in typing. Load
// does not: the node may have heard of a ledger and then lost its disk, and must start and claim all the same.
func (n *Node) CheckLedgers(excused ...string) error {
	r := n.reviewFile()
	r.ledgers("correct the name, or add the ledger's entries", excused)
	return errors.Join(r.problems...)
}

func (r *review) ledgers(advice string, excused []string) {
	unknown := r.UnknownLedgers()
	for _, setting := range slices.Sorted(maps.Keys(unknown)) {
		r.need(slices.Contains(excused, unknown[setting]), setting, "the directory has no ledger %q: %s", unknown[setting], advice)
	}
}

func (n *Node) reviewFile() *review {
	text, _ := ReadText(n.Path) // It is only for the lines.
	return &review{Node: n, text: text}
}

// Warnings lists what is allowed, and probably not meant. None stops a node,
// since some can come of another firm's edit to the directory.
func (n *Node) Warnings() []error {
	r := n.reviewFile()
	r.ledgers("its pairs are left out until a peer tells of it", nil)
	r.need(n.Network.thief == "", "key_file", stolenKey, n.Network.thief)
	r.secrets()
	r.privateWallets()
	if role := n.Self().Role; role == Connector || role == Wallet {
		trust := n.Trust.Keys()
		r.need(len(trust.Notaries) > 3*trust.F, "trust", "atomic payments will be refused: f = %d takes %d notaries, and %d are named",
			trust.F, 3*trust.F+1, len(trust.Notaries))
	}
	if self := n.Self(); self.Role == Replica && (len(n.Network.Ledger(self.Ledger).Replicas) == 1 || n.Network.Ledger(self.Ledger).Bounds().Lone) {
		trust := n.Trust.Keys()
		r.need(len(trust.Notaries) > 2*trust.F, "trust", "a lone replica checks its clock against notaries, and should pin at least 2f+1: "+
			`see "Give a lone replica the time" in the ledger's guide`)
	}
	if n.Trust != nil {
		for _, name := range slices.Sorted(maps.Keys(n.Trust.Notaries)) {
			holder := n.Network.Identified(n.Trust.Notaries[name])
			r.need(holder != nil && holder.Role == Notary, "trust.notaries."+name,
				"no notary in the directory has the identity given for %s", name)
		}
	}
	return r.problems
}
