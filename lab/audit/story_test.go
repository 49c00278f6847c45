package audit

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/history"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A story is a history made by hand, with real keys, for tests to doctor. Its
// rows all go from L00 through C000 and C001 to L02.
type story struct {
	t       *testing.T
	network *local.Spec
	rows    []string
	marks   string
	events  []workload.Event
	faults  []history.Fault

	committee protocol.Committee
	escrows   []*escrow
	exchanges []*history.Exchange

	// These doctor a ledger's files, after they have been worked out from the escrows.
	balances func(ledger string, accounts map[string]*history.Balance)
	replicas func(ledger string, replicas []history.Replica)
	shown    func(ledger string, shown []history.Shown) []history.Shown
}

type escrow struct {
	protocol.Escrow
	ledger string
	row    int
}

// An attempt is how one attempt at a row goes.
type attempt struct {
	row, number int
	mode        protocol.Mode
	begins      int // In ms. Each thing that follows takes 10 ms.
	wait        int // The receiver's.
	declined    bool
	terms       func(*protocol.Terms)
}

const zero = protocol.Instant(1_800_000_000_000_000)

func at(ms int) protocol.Instant { return zero.Add(time.Duration(ms) * time.Millisecond) }

func key(name string) protocol.PrivateKey { return protocol.KeyFromSeed(sha256.Sum256([]byte(name))) }

func committeeOf(names ...string) (c protocol.Committee) {
	for _, name := range names {
		c.Members = append(c.Members, firms.Member(key(name).Public()))
	}
	slices.SortFunc(c.Members, protocol.Member.Compare)
	return c
}

// The rows of an honest story. Row n starts at n seconds, with 2 s to its deadline.
const (
	atomicRow = iota
	universalRow
	declinedRow
	autoRow
	refusedRow
)

func honest(t *testing.T) *story {
	network, err := local.ReadSpec("../testdata/smoke/network.json")
	if err != nil {
		t.Fatal(err)
	}
	s := &story{
		t: t, network: network, committee: committeeOf("N00", "N01", "N02", "N03"),
		marks: `"excused": [], "marks": [{"class": "good", "outcome": "paid", "min_percent": 100}]`,
		rows: []string{
			"0,L00:0,L02:0,100,150,atomic,2000,accept,0,good,3",
			"1000,L00:1,L02:1,100,150,universal,2000,accept,0,good,3",
			"2000,L00:2,L02:2,100,150,atomic,2000,decline,0,bad,3",
			"3000,L00:3,L02:3,100,150,auto,2000,accept,500,good,3",
			"4000,L00:4,L02:4,100,150,atomic,2000,accept,0,bad,0",
		},
	}
	s.pay(attempt{row: atomicRow, mode: protocol.Atomic})
	s.pay(attempt{row: universalRow, mode: protocol.Universal})
	s.pay(attempt{row: declinedRow, mode: protocol.Atomic, declined: true})
	s.say(3000, history.Exchange{Kind: history.Quoted, Row: autoRow, Quote: &client.Quote{Mode: client.Atomic}})
	s.pay(attempt{row: autoRow, mode: protocol.Atomic, wait: 500})
	s.order(refusedRow, protocol.Atomic)
	s.tell(4010, refusedRow, client.Payment{State: client.Refused, Failure: &client.Error{Code: "no_committee"}})
	return s
}

func (s *story) say(ms int, x history.Exchange) {
	x.At = at(ms)
	s.exchanges = append(s.exchanges, &x)
}

func (s *story) tell(ms, row int, p client.Payment) {
	s.say(ms, history.Exchange{Kind: history.Event, Row: row, Event: &client.Event{Payment: p}})
}

func (s *story) order(row int, mode protocol.Mode) {
	name := workload.Memo(row)
	s.say(1000*row, history.Exchange{Kind: history.Order, Row: row, Order: &client.Order{
		Key: workload.Key(row, at(1000*row)), Memo: name, Sender: "L00:" + name, Receiver: "L02:" + name, Amount: 100, MaxCost: 150,
		Mode: client.Mode(mode.String()), Deadline: at(1000*row + 2000).Time(),
	}})
}

// pay adds an attempt. If nobody waits, its last hop settles after 70 ms and the receipt comes after 60.
func (s *story) pay(a attempt) {
	name, ms := workload.Memo(a.row), 1000*a.row+a.begins
	details := protocol.Details{Sender: protocol.Address{Ledger: "L00", Account: name}, Receiver: protocol.Address{Ledger: "L02", Account: name}, Amount: 100, Memo: name}
	details.Nonce[0] = byte(a.number)
	terms := protocol.Terms{Mode: a.mode, Deadline: at(1000*a.row + 2000), Receiver: key("L02/wallet").Public().Key(), Details: details.Digest()}
	if a.mode == protocol.Atomic {
		terms.Committee = s.committee.ID()
	}
	if a.terms != nil {
		a.terms(&terms)
	}
	id, signature := terms.ID(), key("L02/wallet").Sign(terms.ID().Acceptance())
	s.order(a.row, a.mode)

	slot := protocol.SlotOf(name, workload.Key(a.row, at(1000*a.row)))
	slot.Attempt = a.number
	var e *escrow
	for i, hop := range []protocol.Hop{{Ledger: "L00", Payee: "C000", Amount: 150}, {Ledger: "L01", Payee: "C001", Amount: 111}, {Ledger: "L02", Payee: name, Amount: 100}} {
		e = &escrow{ledger: hop.Ledger, row: a.row}
		e.ID, e.Prepare = slot.On(hop.Ledger), protocol.Prepare{Slot: slot, Payee: hop.Payee, Amount: hop.Amount, Terms: terms}
		e.PreparedAt, e.SettledAt = at(ms+10+10*i), at(ms+a.wait+50+10*i)
		if a.mode == protocol.Universal {
			e.Expiry = terms.Deadline.Add(time.Duration(3-i) * time.Second)
		}
		if s.settle(e, protocol.Executed); a.declined {
			s.settle(e, protocol.Refunded)
		}
		s.escrows, slot = append(s.escrows, e), terms.Onward(e.ID, hop.Payee)
	}

	incoming := client.Payment{ID: id.String(), Incoming: true, State: client.Offered, Receiver: "L02:" + name, Amount: 100}
	s.tell(ms+40, a.row, incoming)
	answer, outgoing := history.Accept, client.Payment{State: client.Paid, Mode: client.Mode(a.mode.String())}
	if a.declined {
		answer, outgoing.State, outgoing.Failure = history.Decline, client.Refunded, &client.Error{Code: "declined"}
	} else {
		outgoing.Receipt, _ = json.Marshal(protocol.Receipt{Terms: terms, Details: details, Acceptance: protocol.Proof{Signature: signature}, Committee: &s.committee, Certificate: e.Certificate})
	}
	s.say(ms+40+a.wait, history.Exchange{Kind: answer, Row: a.row, Offer: id.String()})
	s.tell(ms+60+a.wait, a.row, outgoing)
	incoming.State = outgoing.State
	s.tell(ms+70+a.wait, a.row, incoming)
}

// settle gives an escrow a state, with the genuine signatures that go with it.
func (s *story) settle(e *escrow, state protocol.State) {
	if e.State, e.Acceptance, e.Certificate = state, nil, nil; state == protocol.Executed {
		e.Acceptance = &protocol.Proof{Signature: key("L02/wallet").Sign(e.Terms.ID().Acceptance())}
	}
	if e.Terms.Mode != protocol.Atomic || state == protocol.Prepared {
		return
	}
	tree := protocol.NewTree([]protocol.Verdict{e.Verdict(), {}})
	seal := protocol.Seal{Committee: s.committee.ID()}
	for i, member := range s.committee.Members[:s.committee.Quorum()] {
		for _, notary := range s.network.Notaries {
			if key(notary.ID).Public() == member.Key {
				seal.Votes = append(seal.Votes, protocol.Vote{Member: i, Signature: key(notary.ID).Sign(seal.Statement(tree.Root()))})
			}
		}
	}
	e.Certificate = &protocol.Certificate{Seal: seal, Path: tree.Path(0)}
}

// hop returns a row's latest escrow on the n-th ledger.
func (s *story) hop(row, n int) (found *escrow) {
	for _, e := range s.escrows {
		if e.row == row && e.ledger == s.network.Ledgers[n].ID {
			found = e
		}
	}
	return found
}

// redo replaces all that happened to a row.
func (s *story) redo(a attempt) {
	s.escrows = slices.DeleteFunc(s.escrows, func(e *escrow) bool { return e.row == a.row })
	s.exchanges = slices.DeleteFunc(s.exchanges, func(x *history.Exchange) bool { return x.Row == a.row })
	s.pay(a)
}

// lockEarly redoes an atomic row under terms that need consents, and leaves out the escrows on some ledgers.
func (s *story) lockEarly(row int, missing ...int) {
	s.redo(attempt{row: row, mode: protocol.Atomic, declined: row == declinedRow, terms: func(t *protocol.Terms) { t.Consents[0] = 1 }})
	for _, n := range missing {
		gone := s.hop(row, n)
		s.escrows = slices.DeleteFunc(s.escrows, func(e *escrow) bool { return e == gone })
	}
}

func (s *story) neverOffered(row int) {
	s.exchanges = slices.DeleteFunc(s.exchanges, func(x *history.Exchange) bool {
		return x.Row == row && (x.Offer != "" || x.Event != nil && x.Event.Payment.Incoming)
	})
}

// find returns a row's first exchange of a kind.
func (s *story) find(row int, kind history.Kind) *history.Exchange {
	return s.exchanges[slices.IndexFunc(s.exchanges, func(x *history.Exchange) bool { return x.Row == row && x.Kind == kind })]
}

// news returns the last that a row's sender, or its receiver, was told.
func (s *story) news(row int, incoming bool) (last *client.Payment) {
	for _, x := range s.exchanges {
		if x.Row == row && x.Event != nil && x.Event.Payment.Incoming == incoming {
			last = &x.Event.Payment
		}
	}
	return last
}

func (s *story) editReceipt(row int, edit func(*protocol.Receipt)) {
	var r protocol.Receipt
	s.check(json.Unmarshal(s.news(row, false).Receipt, &r))
	edit(&r)
	s.news(row, false).Receipt, _ = json.Marshal(r)
}

func (s *story) editRow(row int, old, new string) {
	s.rows[row] = strings.Replace(s.rows[row], old, new, 1)
}

func (s *story) misbehave(node string, from, to int) { s.suffer("misbehave", from, to, node, "") }

// suffer adds an event that took effect. Its nodes, and its peers, are separated by spaces.
func (s *story) suffer(do string, from, to int, nodes, peers string) {
	f := history.Fault{Event: len(s.events), Do: do, Nodes: strings.Fields(nodes), Peers: strings.Fields(peers), From: at(from), To: at(to)}
	s.events, s.faults = append(s.events, workload.Event{Do: do, Target: f.Nodes, Peers: f.Peers}), append(s.faults, f)
}

func (s *story) sufferOutside(do, nodes string) {
	s.faults = append(s.faults, history.Fault{Event: history.Outside, Do: do, Nodes: strings.Fields(nodes), From: at(0), To: at(1000)})
}

func (s *story) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// write saves the story as a history.
func (s *story) write(zip bool) history.Folder {
	f := history.Folder{Path: s.t.TempDir(), Gzip: zip}
	directory := config.Directory{Format: config.Format}
	for _, l := range s.network.Ledgers {
		directory.Ledgers = append(directory.Ledgers, config.Ledger{ID: l.ID})
	}
	for _, n := range s.network.Nodes() {
		directory.Members = append(directory.Members, config.Member{Name: n.Name, Role: n.Role, Ledger: n.Ledger, Key: key(n.Name).Public()})
	}
	plain, input := history.Folder{Path: f.Path}, history.Folder{Path: filepath.Join(f.Path, history.WorkloadFolder)}
	s.check(history.Write(plain, history.DirectoryFile, directory))
	s.check(history.Write(input, workload.NetworkFile, s.network))
	s.check(history.Write(input, workload.EventsFile, s.events))
	for name, text := range map[string]string{
		workload.PaymentsFile: "start_ms,sender,receiver,amount,max_cost,mode,deadline_ms,action,action_ms,class,min_hops\n" + strings.Join(s.rows, "\n"),
		workload.MarksFile:    `{"settle_ms": {"atomic": 1000, "universal": 4000}, ` + s.marks + `}`,
	} {
		s.check(os.WriteFile(filepath.Join(input.Path, name), []byte(text), 0o644))
	}

	proofs := history.NewProofs()
	proofs.Committee(s.committee)
	for _, l := range s.network.Ledgers {
		s.writeLedger(f, l, proofs)
		log := history.Create[history.Exchange](f, history.WalletFile(l.ID))
		for _, x := range s.exchanges {
			if incoming := x.Offer != "" || x.Event != nil && x.Event.Payment.Incoming; incoming && l.ID == "L02" || !incoming && l.ID == "L00" {
				log.Add(x)
			}
		}
		s.check(log.Close())
	}
	s.check(proofs.Write(f))
	s.check(history.Write(f, history.FaultsFile, s.faults...))
	s.check(history.Write(plain, history.RunFile, history.Run{Format: history.Format, Zero: zero, End: at(60_000)}))
	return f
}

// writeLedger keeps the books true to the escrows, so that a doctored escrow is not caught merely by its sums.
func (s *story) writeLedger(f history.Folder, l local.LedgerSpec, proofs *history.Proofs) {
	accounts, issued := map[string]*history.Balance{}, protocol.Amount(l.Customers)*l.Balance
	for _, c := range s.network.Connectors {
		accounts[c.ID], issued = &history.Balance{Account: c.ID, Available: c.Accounts[l.ID]}, issued+c.Accounts[l.ID]
	}
	account := func(name string) *history.Balance {
		if accounts[name] == nil {
			accounts[name] = &history.Balance{Account: name, Available: l.Balance}
		}
		return accounts[name]
	}
	var shown []history.Shown
	show := func(at protocol.Instant, e *protocol.Escrow) {
		e.Cursor = uint64(len(shown) + 1)
		shown = append(shown, history.Shown{At: at, Change: history.ChangeOf(e)})
	}
	escrows := history.Create[history.Escrow](f, history.EscrowsFile(l.ID))
	for _, e := range s.escrows {
		if e.ledger != l.ID {
			continue
		}
		if e.State != protocol.Prepared {
			show(e.PreparedAt, &protocol.Escrow{ID: e.ID, Prepare: e.Prepare})
		}
		show(e.SettledAt, &e.Escrow)
		escrows.Add(proofs.Escrow(&e.Escrow))
		switch account(e.Payer).Available -= e.Amount; e.State {
		case protocol.Prepared:
			account(e.Payer).Held += e.Amount
		case protocol.Executed:
			account(e.Payee).Available += e.Amount
		default:
			account(e.Payer).Available += e.Amount
		}
	}
	if s.balances != nil {
		s.balances(l.ID, accounts)
	}
	balances := history.Create[history.Balance](f, history.BalancesFile(l.ID))
	for _, b := range accounts {
		balances.Add(b)
	}
	s.check(escrows.Close())
	s.check(balances.Close())

	replicas := make([]history.Replica, l.Replicas)
	for i := range replicas {
		replicas[i] = history.Replica{
			Name: local.Replica(l.ID, i), At: at(60_000), Cursor: uint64(len(shown)), Issued: issued, Available: issued,
			Escrows: escrows.Digest(), Balances: balances.Digest(),
		}
	}
	if s.replicas != nil {
		s.replicas(l.ID, replicas)
	}
	if s.shown != nil {
		shown = s.shown(l.ID, shown)
	}
	s.check(history.Write(f, history.ReplicasFile(l.ID), replicas...))
	s.check(history.Write(f, history.ShownFile(l.ID), shown...))
}

func (s *story) audit() *Result {
	s.t.Helper()
	result, err := Audit(s.write(false).Path)
	s.check(err)
	return result
}
