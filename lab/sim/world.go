// Package sim runs a whole network of real cores in one goroutine, on virtual
// time, and checks the promises from outside while nodes fail and cheat.
//
// It replaces the shell (process.go), the links (links.go), the disks
// (nodes.go) and the committees' logs (log.go). Everything else is the code
// that runs in production. A seed chooses the network, the payments and the
// faults (seed.go, weather.go), and the same seed always gives the same run.
package sim

import (
	"fmt"
	"hash"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/cost"
	"example.com/relay/protocol"
)

// epoch is when every run begins: the start of 2030.
const epoch protocol.Instant = 1_893_456_000_000_000

const ms = time.Millisecond

// A world is one run.
type world struct {
	fewestVoters map[string]int // Of each ledger whose members change.
	remits       bool           // Its seed is one of Remittances.

	keepsFiles bool // Wallets and connectors may have their data folders after a crash.
	unwatched  bool // Nothing is audited, which is many times quicker. It is for runs that only count payments and their times.
	tickets    bool // Customers keep them.

	now    protocol.Instant // The true time, which no node knows.
	agenda node.Timers[func()]
	rand   *rand.Rand

	spec      *spec
	directory *config.Directory
	machines  []*machine
	named     map[string]*machine
	network   network
	logs      map[protocol.CommitteeID]*chain
	orders    []*order
	byKey     map[string]*order
	bySlot    map[protocol.Hash]*order
	audit     *audit
	disaster  *disaster // Nil unless ledgers are restored in this run.

	meter    *cost.Meter // Nil unless costs are being counted.
	digest   hash.Hash64 // Of every message, with its time.
	trace    io.Writer   // Nil unless someone is reading.
	counts   map[string]int
	listener func(from *machine, e node.Envelope) // Optional: hears each message as it is sent.
}

var crcTable = crc64.MakeTable(crc64.ECMA)

func newWorld(random *rand.Rand, trace io.Writer) *world {
	w := &world{
		now: epoch, rand: random, named: map[string]*machine{}, logs: map[protocol.CommitteeID]*chain{},
		byKey: map[string]*order{}, bySlot: map[protocol.Hash]*order{},
		digest: crc64.New(crcTable), trace: trace, counts: map[string]int{},
	}
	w.audit = newAudit(w)
	return w
}

// open builds a network, and starts every node.
func (w *world) open(s *spec) {
	w.spec = s
	w.enrol()
	for _, m := range w.machines {
		m.disk = s.newDisk(m.Role)
		m.start()
	}
}

func (w *world) close() {
	for _, m := range w.machines {
		if m.process != nil {
			m.process.close()
		}
	}
}

func (w *world) after(d time.Duration, do func()) { w.agenda.Add(w.now.Add(d), do) }

// runUntil lets time pass.
func (w *world) runUntil(end protocol.Instant) {
	for next := w.agenda.Next(); next != 0 && next <= end; next = w.agenda.Next() {
		w.now = max(w.now, next)
		for do := range w.agenda.Due(w.now) {
			do()
		}
	}
	w.now = max(w.now, end)
}

// await lets time pass until something is so, and reports whether it came to be.
func (w *world) await(limit time.Duration, done func() bool) bool {
	for end := w.now.Add(limit); !done(); w.runUntil(w.now.Add(50 * ms)) {
		if w.now >= end {
			return false
		}
	}
	return true
}

// between draws a duration, at least low and less than high.
func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(max(high-low, 1))))
}

func (w *world) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }

// all lists the machines with a role.
func (w *world) all(role config.Role) (machines []*machine) {
	for _, m := range w.machines {
		if m.Role == role {
			machines = append(machines, m)
		}
	}
	return machines
}

func (w *world) say(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Sub(epoch).Seconds(), fmt.Sprintf(format, args...))
	}
}

// A breach is a broken promise. It is raised as a panic, which ends the run.
type breach struct{ promise, how string }

func (b breach) Error() string { return b.promise + ": " + b.how }

func (w *world) breach(promise, format string, args ...any) {
	panic(breach{promise, fmt.Sprintf(format, args...)})
}
