// Package config reads what a node is told: its own configuration file, its
// key, and the directory of the network.
package config

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.com/relay/protocol"
)

// A File is one node's configuration. Paths are relative to the file.
// A setting's tag comment is written into files. The manual's reference has that and its tag help.
type File struct {
	Format    int    `toml:"format" help:"The version of this file's format, which 'relay version' prints."`
	Name      string `toml:"name" comment:"This node's name in the directory."`
	KeyFile   string `toml:"key_file" comment:"Its private keys, the oldest first. Paths are relative to this file."`
	Directory string `toml:"directory" comment:"The firms' signed entries. Later ones come from its peers."`
	Data      string `toml:"data" comment:"The folder for all that it writes."`
	Listen    string `toml:"listen,omitempty" comment:"Where other nodes reach it."`
	// Retention shrinks a payment from 19 KB to 7 KB (61%). It is off because old hops can then no longer be audited from the
	// ledger alone. Turn it on if disk matters more than that, with a time by which audits are over. See
	// journal/segments.md.
	Retention Duration `toml:"retention,omitempty" comment:"How long a ledger's replica keeps the evidence that no receipt needs. For ever if left out."`
	Horizon   Duration `toml:"horizon,omitempty" comment:"How long a ledger's replica or a notary keeps its history at hand. A day if left out."`
	Archive   string   `toml:"archive,omitempty" comment:"The folder or the s3:// URL to which it moves what is older. If left out, that is 'archive' in the data folder."`
	// Beat makes delay and cost the same at any load. It is left out because a long one slows a lone payment twentyfold, and a short one
	// costs a busy network several times the packets. Set it if the load is known and steady. See journal/the-beat.md.
	Beat Duration `toml:"beat,omitempty" comment:"How long a ledger's replica or a notary gathers work, up to 200ms. If left out, that follows the load." help:"'1ms' turns the beat off."`

	Identities map[string]protocol.PublicKey `toml:"identities,omitempty" comment:"Firms' identities that you have confirmed with them. No directory can give these names to others."`
	Addresses  map[string]string             `toml:"addresses,omitempty" comment:"Where to reach some nodes, in place of the addresses in their entries."`

	Log       Log                `toml:"log" help:"What it writes to its standard error."`
	Admin     *Admin             `toml:"admin,omitempty" comment:"Health, status, metrics and reloading, for this node's operator."`
	Trust     *Trust             `toml:"trust,omitempty" comment:"The notaries that this firm will lock money under. A ledger's only replica asks them for the time."`
	Store     *Store             `toml:"store,omitempty" comment:"How to reach the object store that has its archive or its backups."`
	Ledger    *LedgerSettings    `toml:"ledger,omitempty" help:"A ledger's first accounts. This must be the same on every replica, and cannot be changed."`
	Notary    *NotarySettings    `toml:"notary,omitempty" help:"For a notary."`
	Connector *ConnectorSettings `toml:"connector,omitempty" help:"For a connector. Its account on each ledger has the connector's name."`
	Wallet    *WalletSettings    `toml:"wallet,omitempty" help:"For a wallet."`
	Webhook   *Webhook           `toml:"webhook,omitempty" comment:"Where a wallet posts offers and outcomes, or a connector its warnings."`
	Bank      *Bank              `toml:"bank,omitempty" comment:"The core that has the balances of a wallet's pooled accounts."`
}

// Admin is a node's endpoint for its own operator.
type Admin struct {
	Listen    string `toml:"listen" comment:"It is plain HTTP: keep it on loopback, or behind a proxy of your own."`
	TokenFile string `toml:"token_file" comment:"The secret that all but /healthz and /readyz require."`
	// PlainHTTP saves nothing that was measured. It is off because the token would cross the network in the clear. Turn it on if
	// a proxy of your own does TLS, or the network is private. See journal/safe-defaults.md.
	PlainHTTP bool `toml:"plain_http,omitempty" comment:"Allow plain HTTP beyond this machine."`
}

// Log says what a node writes to its standard error.
type Log struct {
	Level slog.Level `toml:"level" comment:"DEBUG, INFO, WARN or ERROR. DEBUG follows every payment by its ID."`
	// JSON suits a collector of logs; no gain was measured. It is off because people read plain lines more easily. Turn it on
	// when a program reads the log. No journal entry weighs it; journal/operations.md covers logging.
	JSON bool `toml:"json" help:"Write each line as JSON."`
}

// A Webhook is an endpoint of the firm's own.
type Webhook struct {
	URL           string `toml:"url" help:"Where it posts."`
	SecretFile    string `toml:"secret_file" comment:"At least 24 random bytes in base64, with which each message is signed."`
	OldSecretFile string `toml:"old_secret_file,omitempty" comment:"While the secret is being changed: the one before, with which each message is signed too."`
	// PlainHTTP saves nothing that was measured. It is off because customers' payments would cross the network in the clear. Turn it on if
	// a proxy of your own does TLS, or the network is private. See journal/safe-defaults.md.
	PlainHTTP bool `toml:"plain_http,omitempty" comment:"Allow plain HTTP beyond this machine."`
}

// DefaultF is the f of a party that does not state one. With 0 a single notary
// could decide a payment, so that must be written out.
const DefaultF = 1

// Trust pins notaries by identity, so that whoever edits the directory cannot add one.
type Trust struct {
	F        int                           `toml:"f" comment:"A committee must tolerate at least this many faulty members. It is 1 if left out; with 0, one notary can decide alone."`
	Notaries map[string]protocol.PublicKey `toml:"notaries" help:"The identity of each notary that it trusts."`
}

// fillIn gives f its default if the file that the trust was read from leaves it out.
func (t *Trust) fillIn(text []byte) {
	var stated struct{ Trust struct{ F *int } }
	if t != nil && (toml.Unmarshal(text, &stated) != nil || stated.Trust.F == nil) {
		t.F = DefaultF
	}
}

// Keys returns the trust as the protocol states it. No section means no trust.
func (t *Trust) Keys() protocol.Trust {
	if t == nil {
		return protocol.Trust{}
	}
	trust := protocol.Trust{F: t.F}
	for _, key := range t.Notaries {
		trust.Notaries = append(trust.Notaries, key)
	}
	slices.SortFunc(trust.Notaries, protocol.PublicKey.Compare)
	trust.Notaries = slices.Compact(trust.Notaries)
	return trust
}

// LedgerSettings is a ledger's genesis. It must be the same on every replica.
type LedgerSettings struct {
	Customers       int                `toml:"customers" comment:"Accounts 0 to customers-1 exist from the start."`
	CustomerBalance protocol.Amount    `toml:"customer_balance" help:"What each of those starts with."`
	CustomerOwner   protocol.PublicKey `toml:"customer_owner" comment:"The identity of the wallet that acts for them."`
	Accounts        []Account          `toml:"accounts,omitempty" comment:"Other accounts that exist from the start."`
}

// An Account is one account at genesis.
type Account struct {
	Name    string              `toml:"name" help:"The account's name."`
	Owner   protocol.PublicKey  `toml:"owner" help:"The identity of the firm that may pay from it."`
	Watcher *protocol.PublicKey `toml:"watcher,omitempty" help:"The identity of another firm that may read it."`
	Balance protocol.Amount     `toml:"balance" help:"What it starts with."`
}

// NotarySettings are a notary's limits.
type NotarySettings struct {
	MaxCommittees int      `toml:"max_committees" comment:"It founds no committee once it sits on this many."`
	Founders      []string `toml:"founders,omitempty" comment:"The wallets at whose request it founds one. Any, if there are none."`
	// Draining lets wallets move to a committee without this notary before it goes; the gain was not measured. It is off
	// because a draining notary renews no charter. Turn it on over two hours before leaving. See journal/operations.md.
	Draining bool `toml:"draining" comment:"It is leaving: it founds and renews nothing, and still decides what it is asked."`
	// MovedThrough is a date. A notary copies again whatever later closing it does not find.
	MovedThrough string `toml:"moved_through,omitempty" comment:"The last day whose closings you have moved out of the archive, and keep elsewhere."`
}

// NewNotarySettings are those that a notary starts out with.
func NewNotarySettings() *NotarySettings { return &NotarySettings{MaxCommittees: 16} }

// FirstRunFile, in a connector's data folder, says that it was made with its network and has never run. It then has no
// payments to look for on ledgers that it does not use, so a network does not start by linking every connector to every ledger.
// In a replica's it says that the ledger has yet to be founded.
// In a notary's it says that the folder was made with the key, so the notary has no seat to have forgotten.
const FirstRunFile = "first-run"

// ConnectorSettings are a connector's prices and limits. Its account on each
// ledger has the connector's name.
type ConnectorSettings struct {
	// Draining lets a connector stop with no payment under way; the gain was not measured. It is off because a draining
	// connector earns nothing. Turn it on before a long stop, or leaving. See journal/operations.md.
	Draining bool     `toml:"draining" comment:"It is leaving: it offers no prices, and sees the payments under way to their end."`
	Downtime Duration `toml:"downtime" comment:"The longest that it may be down, restart included, without risking money."`
	MaxHold  Duration `toml:"max_hold" comment:"The longest that one payment may lock its money."`
	Pairs    []Pair   `toml:"pairs,omitempty" comment:"To escrow x on 'to', it requires ceil(x * rate[0] / rate[1]) + fee on 'from'."`
	Limits   Limits   `toml:"limits" comment:"How much of its money a corridor may lock, in percent of what is still free."`

	Home string `toml:"home,omitempty" comment:"The ledger that chooses which of its two nodes is active. The 'from' of its first pair, if left out."`

	// StandbyClaims takes a restart out of the gap, which at the usual bounds falls from 7.25 s to 5.35. It is off because a node that
	// restarts while its partner is down too may then miss a claim. Turn it on if you run a standby, and soon replace a lost one. See journal/shorter-locks.md.
	StandbyClaims bool `toml:"standby_claims" comment:"Its word that it or a standby is always running, so that its gaps need no room for downtime."`

	UniversalPercent int `toml:"universal_percent" comment:"How much of an account's money may be paid out in universal payments at once, and so be lost if a ledger breaks its bounds."`
	SlowestLineKbit  int `toml:"slowest_line_kbit" comment:"The least, in kbit/s, to which its line may suddenly fall. While universal money is at stake, the line holds no more than it could then carry in time."`
	// AtomicOnly removes the one way in which a connector can lose money. It is off because universal mode is the only one
	// between parties that share no notaries. Turn it on if no loss is acceptable. See journal/universal-exposure.md.
	AtomicOnly bool `toml:"atomic_only" comment:"It takes no payment in universal mode."`
	PriceBand  int  `toml:"price_band" comment:"The most by which a rate may change at once, in percent."`
	// AllowLoss is for a connector that subsidises a corridor; no gain was measured. It is off because anyone can then
	// drain the connector by paying round in a circle. See journal/price-checks.md.
	AllowLoss bool `toml:"allow_loss,omitempty" help:"Take rates that anybody could pay round in a circle at its expense."`

	LowLiquidity map[string]protocol.Amount `toml:"low_liquidity,omitempty" comment:"By ledger, the balance below which its webhook is told."`
	Floor        map[string]protocol.Amount `toml:"floor,omitempty" comment:"By ledger, the balance below which it pays out nothing."`
	Ceiling      map[string]protocol.Amount `toml:"ceiling,omitempty" comment:"By ledger, the balance above which it lets no payment take it."`

	DeskTokenFile string `toml:"desk_token_file,omitempty" comment:"The secret by which its staff set prices and take money out. Without one, nobody can."`

	Cover    Duration            `toml:"cover,omitempty" comment:"It warns once an account will not last so long. '8h' if left out."`
	Treasury map[string]Treasury `toml:"treasury,omitempty" comment:"By ledger, its account with that ledger's provider, through which it is paid and pays as a customer does."`
}

const (
	defaultUniversalPercent = 50
	defaultSlowestLineKbit  = 56
)

// SlowestLine is SlowestLineKbit or its default, in bytes a second.
func (c *ConnectorSettings) SlowestLine() int {
	return cmp.Or(c.SlowestLineKbit, defaultSlowestLineKbit) * (1000 / 8)
}

// UniversalShare is UniversalPercent, or its default.
func (c *ConnectorSettings) UniversalShare() int {
	return cmp.Or(c.UniversalPercent, defaultUniversalPercent)
}

// NewConnectorSettings are those that a connector starts out with, before it has prices.
func NewConnectorSettings(downtime time.Duration) *ConnectorSettings {
	return &ConnectorSettings{
		Downtime: Duration{downtime}, MaxHold: Duration{time.Hour}, Limits: Limits{}.OrDefaults(),
		UniversalPercent: defaultUniversalPercent, SlowestLineKbit: defaultSlowestLineKbit, PriceBand: defaultPriceBand,
	}
}

// A Pair is a price for one direction.
type Pair struct {
	From string    `toml:"from" help:"The ledger on which it is paid."`
	To   string    `toml:"to" help:"The ledger on which it pays out."`
	Rate [2]uint64 `toml:"rate" help:"Two whole numbers: so many of the smallest unit on 'from' buy so many on 'to'."`
	// Price is the rate as people write it, such as "0.88 KES per JPY". A file has one or the other.
	Price string          `toml:"price,omitempty" help:"The rate as people write it, such as '0.88 KES per JPY'. Give this or 'rate'."`
	Fee   protocol.Amount `toml:"fee" help:"What it adds to each payment, on 'from'."`
	// Firm is how long a price is still honoured after it has been replaced, so that wallets can give firm quotes. It is zero by
	// default, since it gives every sender a free option on the rate. Set it where the spread covers that. See journal/remittance.md.
	Firm Duration `toml:"firm,omitempty" help:"How long it honours a price after replacing it. Beyond 3 s, that makes quotes firm."`
	// Largest is the most that one payment may pay out on To, unless it is zero.
	Largest protocol.Amount `toml:"largest,omitempty" help:"The most that one payment may pay out on 'to'. There is no such limit if it is left out."`
	// Fed has the pair offered only at a price that the desk has been given, and that has not expired. Rate is then the middle of its band.
	// It gains no speed, and is off because the pair is shut without a feed. Turn it on for a rate that moves. See journal/desk.md.
	Fed bool `toml:"fed,omitempty" help:"Offer the pair only while the desk has a price from a feed. 'rate' is then the middle of the band that a fed price must be in."`
	// Was confirms that the rate is to jump from this one, by more than PriceBand. It allows no other jump.
	Was *[2]uint64 `toml:"was,omitempty" help:"The rate before, to confirm a jump from it of more than 'price_band'."`
	// A closed pair takes no new payments, and sees those under way to their end. That lets a connector leave one
	// ledger and stay on the others; the gain was not measured. It is off because a pair is listed to be used.
	// Turn it on before removing the pair. No journal entry weighs it; journal/letters.md has the danger of just removing one.
	Closed bool `toml:"closed,omitempty" help:"Take no new payments, and see those under way to their end. Close a pair before you remove it."`
}

const (
	// MaxRoute is the most hops that a wallet plans. Each adds a connector's gap to the sender's lock.
	MaxRoute = 6
	// DefaultMaxLock allows that many hops with commits of 1.5 s, or with connectors that may be down for 15 s.
	DefaultMaxLock = 2 * time.Minute
	// LongestLock is the most that a wallet or an order can allow instead.
	LongestLock = time.Hour
)

// LinkToAll is the most connectors and wallets for which a wallet links to them all as it starts.
func (n *Node) LinkToAll() int {
	if n.Wallet.LinkToAll == 0 && n.Partnered() {
		return 32 // It makes them all again at each takeover, while its customers wait. See journal/lost-site.md.
	}
	return n.LinkAhead()
}

// LinkAhead is how many it links to in a larger network, as its payments leave it time.
func (n *Node) LinkAhead() int {
	return cmp.Or(n.Wallet.LinkToAll, 384) // About 10 MB. Each link spares a first payment three round trips. See journal/sleeping-peers.md.
}

// WalletSettings describe a wallet's public API.
type WalletSettings struct {
	Listen    string `toml:"listen" comment:"Where customers' applications reach it."`
	TokenFile string `toml:"token_file" comment:"The provider's secret token, which acts for every customer."`
	Customers int    `toml:"customers" comment:"Accounts 0 to customers-1 are known to be its own. It asks its ledger about others."`
	// AutoAccept makes payments prompt, which gets them through a siege: 285 of 285 were paid, against 141 of 258 before there
	// were prompt payments. It is off, except in generated networks, because the wallet then signs for customers who have not
	// asked it to. Turn it on if they take whatever is sent to them. See journal/standing-consent.md.
	AutoAccept bool `toml:"auto_accept" comment:"Accept incoming offers at once, for customers who have not chosen."`
	// FoundAhead spares the first atomic payment a founding, which took 53 to 90 ms on one machine and needs every member up;
	// the gain itself was not measured. It is off, except in generated networks, because a notary's seat is for good, and the
	// committee may suit no route. Turn it on if all parties trust the same notaries. See journal/notary-engine.md.
	FoundAhead bool `toml:"found_ahead" comment:"When it starts, ask for any committee that it lacks, before a payment needs it."`

	// Freezes has no effect, and is read only because earlier files have it. Every provider may freeze accounts.
	Freezes bool `toml:"freezes,omitempty" help:"It has no effect, and is read only because earlier files have it."`

	LinkToAll int `toml:"link_to_all,omitempty" comment:"In a network of up to so many connectors and wallets, it links to them all ahead of any payment. In a larger one it links to so many of the nearest, and to those in use. 384 if left out. With a standby, a network of over 32 then counts as a larger one."`

	AbandonRows string `toml:"abandon_rows,omitempty" comment:"Go on without the rows that none of its keys opens. Its log says what to write here."`

	MaxLock Duration `toml:"max_lock,omitempty" comment:"How long after its deadline a universal payment may keep a sender's money locked, unless the order says. '2m' if left out."`

	// OpenPayments lets standard clients pay and bill; that is no gain in speed, and none was measured. It is off because it
	// answers strangers, and keeps what they ask for in the wallet's rows. Turn it on when customers use such clients. See
	// journal/open-payments.md.
	OpenPayments bool `toml:"open_payments" comment:"Also speak Open Payments, under /op/ at its URL in the directory."`
	// PrivateWallets lets Open Payments work between wallets on one machine or a private network; there is no gain to measure.
	// It is off, except in generated networks, because any firm can list any address as its wallet's. Turn it on if other
	// wallets have such addresses, and nothing private there trusts a GET. See journal/bugs/083-entry-aims-fetch.md.
	PrivateWallets bool   `toml:"private_wallets,omitempty" comment:"Let Open Payments call other wallets at private and loopback addresses."`
	CertFile       string `toml:"cert_file,omitempty" comment:"With a certificate chain and its key, in PEM, it serves HTTPS."`
	CertKeyFile    string `toml:"cert_key_file,omitempty" help:"The private key of that certificate."`
	CAFile         string `toml:"ca_file,omitempty" comment:"Certificates to believe of wallets, beside those that the system's authorities sign."`
	// PlainHTTP saves nothing that was measured. It is off because tokens would cross the network in the clear. Turn it on if
	// a proxy of your own does TLS, or the network is private. See journal/safe-defaults.md.
	PlainHTTP bool `toml:"plain_http,omitempty" comment:"Allow plain HTTP beyond this machine."`
}

// A Duration is written as "1.5s", or in whole days as "30d".
type Duration struct{ time.Duration }

func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d *Duration) UnmarshalText(text []byte) (err error) {
	if number, inDays := strings.CutSuffix(string(text), "d"); inDays {
		days, err := strconv.ParseInt(number, 10, 16)
		if err != nil {
			return fmt.Errorf("%q is not a time: write whole days, such as '30d', or hours, such as '36h'", text)
		}
		d.Duration = time.Duration(days) * 24 * time.Hour
		return nil
	}
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Write saves a configuration, with comments.
func (f *File) Write(path string) error { return writeTOML(path, f) }
