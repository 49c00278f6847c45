// Package protocol is what the four kinds of node agree on: money, time,
// payments, escrows, verdicts, and the messages that carry them between firms.
// It does no I/O. docs/protocol.md says the same in prose.
package protocol

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"strings"
	"time"

	"example.com/relay/protocol/wire"
)

// An Amount is money in a ledger's smallest unit.
type Amount int64

// MaxAmount is the most that one escrow or transfer may move. Every JSON
// parser holds integers up to it exactly.
const MaxAmount Amount = 1<<53 - 1

func (a *Amount) Code(c *wire.Coder) { wire.Int(c, a) }

// Valid reports whether a is an amount that may be moved.
func (a Amount) Valid() bool { return 0 < a && a <= MaxAmount }

// Plus adds two amounts, unless one is negative or the sum overflows.
func (a Amount) Plus(b Amount) (sum Amount, ok bool) {
	if a < 0 || b < 0 || a > math.MaxInt64-b {
		return 0, false
	}
	return a + b, true
}

// ScaleUp returns a × num ÷ den rounded up, unless that is above MaxAmount.
func (a Amount) ScaleUp(num, den uint64) (scaled Amount, ok bool) {
	hi, lo := bits.Mul64(uint64(a), num)
	if a < 0 || hi >= den {
		return 0, false
	}
	quotient, remainder := bits.Div64(hi, lo, den)
	if quotient > uint64(MaxAmount) {
		return 0, false
	}
	scaled = Amount(quotient + min(remainder, 1))
	return scaled, scaled <= MaxAmount
}

// An Instant is a wall-clock time in microseconds since 1970. Zero means none.
type Instant int64

// maxInstant, in 2198, keeps every difference of valid instants within a Duration.
const maxInstant Instant = 7_200_000_000_000_000

// InstantOf converts a time.
func InstantOf(t time.Time) Instant { return Instant(t.UnixMicro()) }

func (t *Instant) Code(c *wire.Coder)         { wire.Int(c, t) }
func (t Instant) Time() time.Time             { return time.UnixMicro(int64(t)).UTC() }
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d.Microseconds()) }

// Sub returns t-u. Instants out of range, which only an attacker sends, count
// as the nearest one in range, so the result never wraps round.
func (t Instant) Sub(u Instant) time.Duration {
	return time.Duration(min(max(t, 0), maxInstant)-min(max(u, 0), maxInstant)) * time.Microsecond
}

// An Address names an account on a ledger. People write it as L03:1234.
type Address struct{ Ledger, Account string }

// MaxName bounds the names of members, ledgers and accounts.
const MaxName = 64

// ValidName reports whether s can name a ledger or an account.
func ValidName(s string) bool {
	return s != "" && len(s) <= MaxName && !strings.ContainsFunc(s, func(r rune) bool {
		alphanumeric := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
		return !alphanumeric && r != '-' && r != '_'
	})
}

// ParseAddress reads LEDGER:ACCOUNT.
func ParseAddress(s string) (Address, error) {
	ledger, account, _ := strings.Cut(s, ":")
	if before, number, plus := strings.Cut(s, "+"); plus && ValidName(number) && (before == "" || before == ledger+":") {
		return Address{}, fmt.Errorf("%q is not an address: write a phone number after its ledger and without the +, as in %s%s", s, cmp.Or(before, "LEDGER:"), number)
	}
	if !ValidName(ledger) || !ValidName(account) {
		return Address{}, fmt.Errorf("%q is not an address: write LEDGER:ACCOUNT, such as L03:1234", s)
	}
	return Address{ledger, account}, nil
}

func (a *Address) Code(c *wire.Coder)          { c.Fields(&a.Ledger, &a.Account) }
func (a Address) String() string               { return a.Ledger + ":" + a.Account }
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}

// Bounds are the delays that a ledger's operator undertakes to stay within.
// Universal mode's timeouts follow from them.
type Bounds struct {
	Message  time.Duration // One way, between the ledger and an account holder.
	Commit   time.Duration // From a command's arrival to its commit, queueing included.
	Failover time.Duration // From losing a leader to committing again.
	Skew     time.Duration // The error of the ledger's clock.
	Lone     bool          // It has said that it has one voter, so that its failover is a restart.
}

// ReplicaRestart is how much longer a ledger's failover is while it has no replica to spare. One that fails must then be started again.
const ReplicaRestart = 5 * time.Second

// Worst is the sum of the bounds.
func (b Bounds) Worst() time.Duration { return roundUp(b.Message + b.Commit + b.Failover + b.Skew) }

// roundUp makes a margin a whole number of microseconds. Instant.Add drops the rest, and the margin would then be too short.
func roundUp(d time.Duration) time.Duration {
	return (d + time.Microsecond - 1).Truncate(time.Microsecond)
}

// SafeGap is how much longer a connector's incoming escrow must live than its outgoing one. That may execute at its last
// instant. Each ledger may then lose its leader once, and the connector may be down once, each at the worst moment.
func SafeGap(in, out Bounds, downtime time.Duration) time.Duration {
	// A claim is lost with the connector. It then makes its links, greets the replicas, hears who leads, and reads again.
	restart := in.Message + downtime + (handshake+2)*max(in.Message, out.Message) + 2*out.Message
	return roundUp(claimTime(in, out) + restart)
}

// PairGap is SafeGap for a connector of which some node is claiming throughout.
func PairGap(in, out Bounds) time.Duration { return roundUp(claimTime(in, out)) }

// handshake is how many messages a new link takes: a round trip for TCP, and one for TLS.
const handshake = 4

func claimTime(in, out Bounds) time.Duration {
	// A new leader may have just started, and must then make a link before it can say that it leads.
	failover := func(b Bounds) time.Duration { return b.Failover + (handshake+1)*b.Message }
	news := out.Commit + out.Message // Which is lost with the leader, just before it arrives.
	read := 2 * out.Message
	claim := in.Message + in.Commit // Likewise lost, just before it is committed.
	return out.Skew + news + failover(out) + read + claim + failover(in) + claim + in.Skew
}

// Pressing is how long before an escrow's expiry its claim can no longer wait, on a ledger with these bounds. From then on the
// ledger sets time aside for it, and a connector hurries it. Neither another ledger's bounds nor a long downtime lengthen that.
func (b Bounds) Pressing() time.Duration { return SafeGap(b, b, time.Second) }
