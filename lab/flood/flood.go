// Package flood is an attacker that sends the costliest traffic that it can, as
// fast as its victims take it. It is a process of its own, which has one member's
// key or one customer's token, and otherwise knows only what is public.
// lab/faults/README.md says whom it attacks.
package flood

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// Customer is the role of an attacker that is no member.
const Customer config.Role = "customer"

// A Plan is all that an attacker is told.
type Plan struct {
	Event int // Its place in the workload, which keeps its keys apart from those of earlier attacks.
	Role  config.Role
	How   []string // The kinds of traffic to send. All, if empty.
	Until time.Time

	Config     string   // A member's own configuration file.
	URL, Token string   // A customer's wallet, and its own token.
	Accounts   []string // Its own: addresses for a customer, and names on Home for a member.
	Receivers  []string // The addresses of a customer's accomplices, who never answer.

	Home                                   string   // The busy ledger on which a wallet or a connector has money.
	Ledgers, Connectors, Wallets, Notaries []string // Its victims.
	Committee                              protocol.Committee
	// Loop leads from Home through one honest connector and back through another.
	Loop [2]Leg
}

// A Leg is a connector's published price.
type Leg struct {
	Connector string
	protocol.Pair
}

// A Kind is one kind of traffic.
type Kind struct {
	Name     string
	Answered bool // Victims owe it an answer, if only a refusal.
}

// Kinds lists the traffic that a role has, or those of it that are named.
func Kinds(role config.Role, how []string) (kinds []Kind) {
	if role == Customer {
		for _, c := range calls {
			kinds = append(kinds, Kind{c.name, true})
		}
	}
	for _, t := range arsenal {
		if slices.Contains(t.by, role) {
			kinds = append(kinds, Kind{t.name, t.answered})
		}
	}
	return slices.DeleteFunc(kinds, func(k Kind) bool { return len(how) > 0 && !slices.Contains(how, k.Name) })
}

func (p *Plan) sends(name string) bool {
	return slices.ContainsFunc(Kinds(p.Role, p.How), func(k Kind) bool { return k.Name == name })
}

// Command returns "relay-lab flood", which reads a Plan, carries it out, and prints its evidence.
func Command() *cobra.Command {
	return &cobra.Command{
		Use: "flood", Short: "Attack a test network, for relay-lab bench alone", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var plan Plan
			if err := json.NewDecoder(cmd.InOrStdin()).Decode(&plan); err != nil {
				return err
			}
			ctx, stop := context.WithDeadline(cmd.Context(), plan.Until)
			defer stop()
			e := &evidence{counts: map[string]int64{}}
			if plan.Role == Customer {
				go newCustomer(&plan, e).run(ctx)
			} else if err := startMember(ctx, &plan, e); err != nil {
				return err
			}
			<-ctx.Done() // The end of the process is the end of all that it does.
			return json.NewEncoder(cmd.OutOrStdout()).Encode(e.all())
		},
	}
}

// evidence counts what each kind of traffic sent and got back, under names such as "dust.bytes".
type evidence struct {
	mu     sync.Mutex
	counts map[string]int64
}

func (e *evidence) add(traffic, what string, n int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.counts[traffic+"."+what] += int64(n)
}

func (e *evidence) answer(traffic string, refusal protocol.Refusal, n int) {
	e.add(traffic, outcome(refusal), n)
}

func outcome(refusal protocol.Refusal) string {
	if refusal == protocol.OK {
		return "accepted"
	}
	return "refused." + string(refusal)
}

func (e *evidence) merge(counts map[[2]string]int) {
	for name, n := range counts {
		e.add(name[0], name[1], n)
	}
	clear(counts)
}

func (e *evidence) all() map[string]int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return maps.Clone(e.counts)
}

// Answered reports whether evidence shows that any of some traffic was accepted or refused.
func Answered(evidence map[string]int64, traffic string) bool {
	for what, n := range evidence {
		if n > 0 && (what == traffic+".accepted" || strings.HasPrefix(what, traffic+".refused.")) {
			return true
		}
	}
	return false
}

// part returns a context that ends once a fraction of the time left in its parent has passed.
func part(ctx context.Context, fraction float64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Duration(fraction*float64(left(ctx))))
}

func left(ctx context.Context) time.Duration {
	end, _ := ctx.Deadline()
	return time.Until(end)
}

// byTurns gives each item an equal part of the time that is left.
func byTurns[T any](ctx context.Context, items []T, do func(context.Context, T)) {
	for i, item := range items {
		turn, stop := part(ctx, 1/float64(len(items)-i))
		do(turn, item)
		stop()
	}
}

func together(n int, do func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

func now() protocol.Instant { return protocol.InstantOf(time.Now()) }
