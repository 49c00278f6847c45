package clearing

import (
	"cmp"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/gateway/iso"
	"example.com/relay/lab/testkit/isotest"
	"example.com/relay/lab/testkit/slow"
)

const uetr = "8a562c67-ca16-48ba-b074-65581be6f011"

var (
	noon     = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	transfer = isotest.Transfer(uetr, noon)
)

// A bench keeps the rows. As in a gateway, each input sees only those that it has asked for, as they were saved.
type bench struct {
	testing.TB
	Round
	rows    map[string][]byte
	written []string
}

func newBench(t testing.TB) *bench {
	b := &bench{TB: t, rows: map[string][]byte{}}
	b.Round = Round{
		Settings: &config.Gateway{BIC: "AAAADEFF", Deadline: config.Duration{Duration: 7 * time.Second}, Banks: map[string]string{"BBBBGB2L": "B"}},
		Now:      noon, Current: true, Book: Book{Ledger: client.Ledger{ID: "A", Asset: "EUR", Scale: 2}}, Ends: map[string]End{},
	}
	b.Settings.Wallet.Prefixes = []string{"DE", "GB"}
	b.TurnDay()
	return b
}

func (b *bench) row(name string) (p *Payment) {
	json.Unmarshal(b.rows[name], &p)
	return p
}

func (b *bench) step(needs Needs, do func()) {
	b.Payments = map[string]*Payment{}
	for name := range b.rows {
		if p := b.row(name); slices.Contains(needs.Payments, name) || slices.Contains(needs.Aliases, p.Alias()) || slices.Contains(needs.Paid, p.Paid()) {
			b.Payments[name] = p
		}
	}
	do()
	for name, p := range b.Payments {
		if was := b.row(name); p.Owed != "" && (was == nil || was.Owed != p.Owed) {
			b.written = append(b.written, p.Owed)
		}
		var err error
		if b.rows[name], err = json.Marshal(p); err != nil || strings.Contains(name+p.Alias(), "\x00") {
			b.Fatalf("%+v cannot be saved: %v", p, err)
		}
	}
}

func (b *bench) send(message string) (answer string) {
	m, answer := Read([]byte(message))
	if m != nil {
		b.step(m.Needs(), func() { answer, _ = b.Take(m) })
	}
	if answer != "" {
		b.written = append(b.written, answer)
	}
	return answer
}

func (b *bench) expect(message, want string) {
	if b.Helper(); isotest.Outcome(b.send(message)) != want {
		b.Errorf("the answer is %q, and not %q, to %.1500s", b.written[max(len(b.written)-1, 0):], want, message)
	}
}

func (b *bench) call(verb banking.Verb, c banking.Call) (answer string) {
	c.Do, c.Ticket = verb, cmp.Or(c.Ticket, "ticket")
	b.step(NeedsOf([]banking.Call{c}), func() { a := b.Do(&c); answer = cmp.Or(a.Refusal, string(a.State)) })
	return answer
}

func (b *bench) calls(verb banking.Verb, c banking.Call, want string) {
	if b.Helper(); b.call(verb, c) != want {
		b.Errorf("the %s of %+v is not answered with %s", verb, c, want)
	}
}

func (b *bench) hinder(name, code string) (over bool) {
	b.step(Needs{Payments: []string{name}}, func() { over = b.Hindered(name, &client.Error{Code: code}) })
	return over
}

func (b *bench) owes(name, want string) {
	b.Helper()
	owed := b.row(name).Owed
	if kind, _, _ := iso.Read([]byte(owed)); cmp.Or(isotest.Outcome(owed), kind) != want {
		b.Errorf("the hub is owed %q, and not %s", owed, want)
	}
	b.step(Needs{Payments: []string{name}}, func() { b.Delivered(name, owed) })
}

var debit = banking.Call{ID: "out-1", Account: isotest.Debtor, Counterparty: "B:" + isotest.Creditor, Amount: 1250, Key: uetr, Payment: strings.Repeat("d", 64)}

func credit(digit, parties string) (c banking.Call, txID string) {
	id := strings.Repeat(digit, 64)
	return banking.Call{
		ID: "in-" + id, Incoming: true, Account: isotest.Creditor, Counterparty: "B:" + isotest.Debtor, Amount: 1248, Payment: id, Memo: " invoice 42 ", Parties: client.Parties(parties),
	}, id[:32]
}

// partiesOf is what one gateway sends another for the sample.
func partiesOf(t testing.TB) string {
	b := newBench(t)
	b.send(transfer)
	return b.row(uetr).Order.Parties
}

func badInputs() [][3]string {
	set := func(name, content string) string { return isotest.Set(transfer, name, content) }
	swap := func(old, next string) string { return strings.ReplaceAll(transfer, old, next) }
	_, document, _ := strings.Cut(transfer, "\n")
	tx := transfer[strings.Index(transfer, "<CdtTrfTxInf>"):strings.Index(transfer, "</FIToFI")]
	return [][3]string{
		{"", "malformed", "no Document"},
		{transfer[:len(transfer)-5], "malformed", "EOF"},
		{transfer + "<", "malformed", "EOF"},
		{transfer + document, "malformed", "more than one Document"},
		{set("Dbtr", "Anna<Nm>Anna</Nm>"), "malformed", "both text and elements"},
		{set("Nm", "&secret;"), "malformed", "entity"},
		{swap(`Ccy="EUR"`, `Ccy="EUR" Ccy="USD"`), "malformed", "two currencies"},
		{transfer + strings.Repeat(" ", iso.MaxSize), "too_large", "1048576"},
		{set("Dbtr", strings.Repeat("<a>", 40)+strings.Repeat("</a>", 40)), "too_deep", "32"},
		{`<!DOCTYPE d [<!ENTITY secret "x">]>` + document, "doctype", "DOCTYPE"},
		{swap("ö", "\xf6"), "not_utf8", "UTF-8"},
		{swap("UTF-8", "ISO-8859-1"), "not_utf8", "UTF-8"},
		{swap("008.001.08", "008.001.07"), "unknown_version", "pacs.008.001.07"},
		{swap("pacs.008", "pain.001"), "unknown_message", "pain.001"},
		{swap(tx, tx+tx), "not_one_transaction", "CdtTrfTxInf"},
		{set("NbOfTxs", "2"), "not_one_transaction", "CdtTrfTxInf"},
		{set("UETR", strings.ToUpper(uetr)), "no_uetr", "lower case"},
		{set("MsgId", strings.Repeat("m", 36)), "invalid", "35"},
		{isotest.Answer("1", "ACSC"), "invalid", "ACCP"},
		{isotest.Return(strings.Repeat("r", 36), uetr, "", "EUR", "1", noon), "invalid", "RtrId"},

		{swap(`Ccy="EUR"`, `Ccy="USD"`), "RJCT AM03", "settles in EUR"},
		{set("IntrBkSttlmAmt", "12.501"), "RJCT AM12", "more than 2 decimals"},
		{set("IntrBkSttlmAmt", "0"), "RJCT AM12", "zero"},
		{set("IntrBkSttlmAmt", "12,50"), "RJCT FF01", "IntrBkSttlmAmt"},
		{swap("<ChrgBr>", `<IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt><ChrgBr>`), "RJCT FF01", "too often"},
		{set("Nm", strings.Repeat("n", 141)), "RJCT FF01", "Dbtr/Nm"},
		{set("Dbtr", `<Nm xmlns="urn:other">x</Nm>`), "RJCT FF01", "cannot be passed on"},
		{swap("</RmtInf>", "</RmtInf><SplmtryData><Envlp><x/></Envlp></SplmtryData>"), "RJCT FF01", "SplmtryData cannot"},
		{set("RmtInf", strings.Repeat("<Ustrd>"+strings.Repeat("x", 140)+"</Ustrd>", 12)), "RJCT RR07", "2048"},
		{set("DbtrAcct", "<Id><Othr><Id>pool</Id></Othr></Id>"), "RJCT AC02", "begin with"},
		{set("CdtrAcct", "<Id><Othr><Id>A:1</Id></Othr></Id>"), "RJCT AC03", "only letters"},
		{swap("BBBBGB2L", "CCCCGB2L"), "RJCT RC04", "table of banks"},
		{set("CreDtTm", "2030-01-01T12:00:00"), "RJCT DT01", "zone"},
		{set("CreDtTm", "2030-01-01T12:01:01Z"), "RJCT DT01", "ahead"},
		{set("CreDtTm", "2030-01-01T11:59:53Z"), "RJCT AB01", "ran out"},
		{swap("<ChrgBr>", "<AccptncDtTm>2030-01-01T12:59:50+01:00</AccptncDtTm><ChrgBr>"), "RJCT AB01", "ran out"},
		{set("CreDtTm", "2030-01-02T12:00:00+24:00"), "PDNG", ""},
		{swap("008.001.08", "008.001.11"), "PDNG", ""},
	}
}

func TestBadInputGetsAValidRefusalThatNamesItsCause(t *testing.T) {
	var written []string
	for _, c := range badInputs() {
		b := newBench(t)
		b.expect(c[0], c[1])
		if said := strings.ReplaceAll(b.written[0], "</AddtlInf><AddtlInf>", ""); !strings.Contains(said, c[2]) {
			t.Errorf("%s does not say %q", said, c[2])
		}
		if about := c[1] == "PDNG" || strings.HasPrefix(c[1], "RJCT"); about != (len(b.rows) == 1) {
			t.Errorf("%s leaves %d rows", c[1], len(b.rows))
		}
		written = append(written, b.written...)
	}
	isotest.Validate(t, written...)
}

func TestOnlyThePendingOrderIsApproved(t *testing.T) {
	b := newBench(t)
	b.calls(banking.Reserve, debit, "declined")
	b.expect(transfer, "PDNG")
	for _, change := range []func(*banking.Call){
		func(c *banking.Call) { c.Account = "DE1" }, func(c *banking.Call) { c.Amount++ }, func(c *banking.Call) { c.Counterparty = "B:1" },
	} {
		other := debit
		change(&other)
		b.calls(banking.Reserve, other, "declined")
	}
	b.Current = false
	b.calls(banking.Reserve, debit, "pending")
	b.expect(isotest.Enquiry(isotest.NewUETR()), "")
	b.Current = true
	b.calls(banking.Reserve, debit, "reserved")
	b.calls(banking.Commit, debit, "committed")
	b.owes(uetr, "ACSC")
	b.calls(banking.Commit, debit, "committed")
	b.calls(banking.Release, debit, "committed")
	b.calls(banking.Reserve, debit, "committed")
	if b.owes(uetr, ""); b.Book.Mirror != -1250 || len(b.Entries) != 1 {
		t.Errorf("the book is %+v, with %d entries", b.Book, len(b.Entries))
	}
}

func TestTheGatewayRejectsByItselfOnlyWhatItHasNotApproved(t *testing.T) {
	b := newBench(t)
	b.send(transfer)
	if b.hinder(uetr, "unavailable") {
		t.Error("an error that may pass has ended it")
	}
	b.Now = noon.Add(time.Minute)
	b.hinder(uetr, "unavailable")
	b.owes(uetr, "RJCT AB01")
	b.calls(banking.Reserve, debit, "declined")

	b = newBench(t)
	b.send(transfer)
	b.calls(banking.Reserve, debit, "reserved")
	if b.Now = noon.Add(time.Hour); b.hinder(uetr, "unavailable") || b.hinder(uetr, "too_old") {
		t.Error("an error has ended a payment that may have been made")
	}
	b.calls(banking.Release, debit, "released")
	b.hinder(uetr, "too_old")
	b.owes(uetr, "RJCT MS03")
	b.calls(banking.Commit, debit, "committed") // A restore has brought it back.
	b.owes(uetr, noticeKind)
	b.expect(isotest.Enquiry(uetr), "ACSC")

	b = newBench(t) // Its rows are from before its approval.
	b.send(transfer)
	b.step(Needs{Payments: []string{uetr}}, func() { b.Adopt(&client.Payment{Key: uetr, Sender: "A:" + isotest.Debtor}) })
	if b.hinder(uetr, "no_route") {
		t.Error("an error has ended a payment that is under way")
	}
	b.step(Needs{Payments: []string{uetr}}, func() { b.Ended(uetr, &client.Payment{State: client.Paid, ID: debit.Payment}) })
	b.owes(uetr, "ACSC")
}

func TestAnIncomingPaymentWaitsForTheHubsFirstAnswer(t *testing.T) {
	b, parties := newBench(t), partiesOf(t)
	first, txID := credit("1", parties)
	b.calls(banking.Reserve, first, "pending")
	isotest.Intact(t, isotest.Body(transfer).At("CdtTrfTxInf"), isotest.Body(b.row("in-"+txID).Owed).At("CdtTrfTxInf"))
	b.owes("in-"+txID, transferKind)
	b.send(isotest.Answer(txID, "ACTC"))
	b.calls(banking.Reserve, first, "pending")
	b.calls(banking.Release, first, "released")
	b.owes("in-"+txID, "RJCT MS03")
	b.send(isotest.Answer(txID, "ACCP")) // It is late.
	b.owes("in-"+txID, "RJCT MS03")

	second, txID := credit("2", parties) // The next attempt has the same UETR.
	b.calls(banking.Reserve, second, "pending")
	b.send(isotest.Answer(txID, "ACCP"))
	b.send(isotest.Answer(txID, "RJCT"))
	b.calls(banking.Reserve, second, "reserved")
	b.owes("in-"+txID, "")
	enquiry := strings.Replace(isotest.Enquiry(uetr), "<TxInf>", "<TxInf><OrgnlTxId>"+txID+"</OrgnlTxId>", 1)
	b.expect(enquiry, "PDNG")
	b.calls(banking.Commit, second, "committed")
	b.owes("in-"+txID, "ACSC")
	b.expect(enquiry, "ACSC")

	third, txID := credit("3", "")
	b.calls(banking.Reserve, third, "pending")
	b.send(strings.Replace(isotest.Answer(txID, "RJCT"), "</TxSts>", "</TxSts><StsRsnInf><Rsn><Cd>AC06</Cd></Rsn></StsRsnInf>", 1))
	b.calls(banking.Reserve, third, "frozen")
	b.calls(banking.Release, third, "released")
	b.owes("in-"+txID, "")

	rows := len(b.rows)
	b.calls(banking.Release, banking.Call{ID: "mark-1", Account: isotest.Creditor}, "released")
	b.calls(banking.Reserve, banking.Call{ID: "mark-1", Account: isotest.Creditor, Amount: banking.Unpayable, Ticket: "question"}, "released")
	b.calls(banking.Reserve, banking.Call{ID: "mark-2", Account: isotest.Creditor, Amount: banking.Unpayable, Ticket: "question"}, "declined")
	b.Full = true
	fourth, _ := credit("4", "")
	b.calls(banking.Reserve, fourth, "declined")
	b.expect(isotest.Transfer(isotest.NewUETR(), noon), "")
	if len(b.rows) != rows {
		t.Error("the hub is told of what is no payment of its own")
	}
	isotest.Validate(t, b.written...)
}

func TestAStrangerCannotAttractAReturnByCopyingAUETR(t *testing.T) {
	b, parties := newBench(t), partiesOf(t)
	honest, txID := credit("1", parties)
	stranger, _ := credit("2", parties)
	stranger.Counterparty = "C:" + isotest.Debtor
	for _, c := range []banking.Call{honest, stranger} {
		b.calls(banking.Reserve, c, "pending")
		b.send(isotest.Answer(c.Payment[:32], "ACCP"))
		b.calls(banking.Commit, c, "committed")
	}
	b.expect(isotest.Return("R1", uetr, "", "EUR", "12.48", noon), "RJCT AG09")
	back := isotest.Return("R2", uetr, txID, "EUR", "12.48", noon)
	b.expect(back, "PDNG")
	if o := b.row(uetr + returnMark + "R2").ForWallet("A"); o.Receiver != honest.Counterparty || o.Returns != honest.Payment {
		t.Errorf("the return is ordered as %+v", o)
	}
	group := "<OrgnlGrpInf><OrgnlMsgId>" + isotest.Body(back).Get("GrpHdr/MsgId") + "</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.10</OrgnlMsgNmId></OrgnlGrpInf>"
	for _, more := range []string{"", "<OrgnlTxId>R2</OrgnlTxId>", "<OrgnlTxId>" + txID + "</OrgnlTxId>"} {
		b.expect(strings.Replace(isotest.Enquiry(uetr), "<TxInf>", "<TxInf>"+group+more, 1), "PDNG")
	}
}

// A hub sends one UETR with any content, in any order with the wallet's calls and errors. The wallet pays whatever is approved.
func TestWhateverTheOrderAUETRPaysAtMostOnceAndHasOneOutcome(t *testing.T) {
	slow.Medium(t)
	outcomes := map[string]int{}
	for seed := range uint64(500) {
		b, random := newBench(t), rand.New(rand.NewPCG(seed, 0))
		locked, paid := map[string]bool{}, map[string]bool{}
		for range 12 {
			c := debit
			c.Account = []string{isotest.Debtor, "DE02120300000000202051"}[random.IntN(2)]
			switch c.ID = "out-" + c.Account; random.IntN(12) {
			case 0, 1, 2:
				b.send(isotest.Set(isotest.Transfer(uetr, b.Now), "IBAN", c.Account))
			case 3:
				b.send(isotest.Enquiry(uetr))
			case 4:
				b.Now = b.Now.Add(5 * time.Second)
			case 5, 6, 7:
				locked[c.Account] = locked[c.Account] || b.call(banking.Reserve, c) == "reserved"
			case 8, 9:
				if locked[c.Account] {
					paid[c.Account] = true
					b.call(banking.Commit, c)
				}
			case 10:
				if !paid[c.Account] {
					locked[c.Account] = false
					b.call(banking.Release, c)
				}
			case 11:
				if b.row(uetr) != nil {
					b.hinder(uetr, []string{"busy", "no_route"}[random.IntN(2)])
				}
			}
		}
		told := "PDNG"
		for _, message := range b.written {
			if outcome := isotest.Outcome(message); outcome != "RJCT AM05" && outcome != "PDNG" {
				if told != "PDNG" && told != outcome {
					t.Fatalf("seed %d: the hub is told %s, and then %s", seed, told, message)
				}
				told = outcome
			}
		}
		if outcomes[told[:4]]++; len(paid) > 1 || (told == "ACSC") != (len(paid) == 1) || told[:4] == "RJCT" && (locked[debit.Account] || locked["DE02120300000000202051"]) {
			t.Fatalf("seed %d: the hub is told %s, with %v locked and %v paid", seed, told, locked, paid)
		}
	}
	if outcomes["ACSC"] < 20 || outcomes["RJCT"] < 20 {
		t.Errorf("the outcomes are %v", outcomes)
	}
}

func TestARateIsRoundedDown(t *testing.T) {
	if got := LeastAt(1250, big.NewRat(15899, 100), 2, 0); got != 1987 {
		t.Errorf("12.50 at 158.99 must bring %d", got)
	}
	b := newBench(t) // Beside another currency, it is that of an earlier conversion.
	b.send(strings.Replace(transfer, "<ChrgBr>", `<InstdAmt Ccy="CHF">12</InstdAmt><XchgRate>1.04</XchgRate><ChrgBr>`, 1))
	if o := b.row(uetr).Order; o.Rate != "" || !strings.Contains(o.Parties, `"XchgRate":"1.04"`) {
		t.Errorf("the order is %+v", o)
	}
}

func TestADayWithMorePagesThanCanBeNumberedHasASecondStatement(t *testing.T) {
	b := newBench(t)
	for number, want := range map[int64]string{1: "2029-12-31 1 false", maxPages: "2029-12-31 99999 true", maxPages + 1: "2029-12-31/2 1 false"} {
		message := b.Statement(&Page{Day: "2029-12-31", Number: number, Opening: -5})
		if s := isotest.Body(message).At("Stmt"); s.Get("Id")+" "+s.Get("StmtPgntn/PgNb")+" "+s.Get("StmtPgntn/LastPgInd") != want {
			t.Errorf("page %d is %s", number, message)
		}
		isotest.Validate(t, message)
	}
}

func TestTheGuideAndTheAPIHaveEachReason(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/guides/gateway.md")
	api, unread := os.ReadFile("../../wallet/api/openapi.yaml")
	if err := cmp.Or(err, unread); err != nil {
		t.Fatal(err)
	}
	own := false
	for _, r := range reasons {
		if own = own || r.cause == "invalid"; !own && !strings.Contains(string(api), "{const: "+r.cause+",") {
			t.Errorf("the wallet has no code %s", r.cause)
		}
		if !slices.ContainsFunc(strings.Split(string(guide), "\n"), func(line string) bool {
			return strings.Contains(line, r.code) && strings.Contains(line, "`"+r.cause+"`")
		}) {
			t.Errorf("the guide does not give %s for %s", r.code, r.cause)
		}
	}
}

// Whatever a hub sends gets a valid answer, and an order's party data reaches the other hub whole.
func FuzzAHubsMessage(f *testing.F) {
	for _, c := range badInputs() {
		if len(c[0]) < 10_000 {
			f.Add(c[0])
		}
	}
	for _, message := range []string{transfer, isotest.Enquiry(uetr), isotest.Recall(uetr), isotest.Answer("1", "RJCT"), isotest.Return("R", uetr, "1", "EUR", "1", noon)} {
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message string) {
		b := newBench(t)
		b.send(message)
		for name := range b.rows {
			if p := b.row(name); p.Order != nil {
				_, creditor, _ := strings.Cut(p.Counterparty, ":")
				c, txID := credit("1", p.Order.Parties)
				c.Account, c.Counterparty, c.Memo = creditor, "A:"+p.Account, p.Order.Memo
				far := newBench(t)
				far.calls(banking.Reserve, c, "pending")
				sent, _ := iso.Transfer.Rebuild(isotest.Body(message).At("CdtTrfTxInf").Without(between...))
				if sent != nil && p.Order.Rate == "" {
					isotest.Intact(t, sent, isotest.Body(far.row("in-"+txID).Owed).At("CdtTrfTxInf"))
				}
				b.written = append(b.written, far.written...)
			}
		}
		isotest.Validate(t, b.written...)
	})
}

// Whatever another firm sends is declined, or is a valid message with the true amount and account.
func FuzzAStrangersPartyData(f *testing.F) {
	f.Add(partiesOf(f), " invoice 42 ", isotest.Debtor, false)
	f.Add(`{"originator":{"name":"A"},"iso20022":{"RtrRsnInf":[{"Rsn":{"Cd":"MD06"}}]}}`, "", "1", true)
	f.Add(`{"beneficiary":{"name":"B"}}`, strings.Repeat("<", 256), strings.Repeat("s", 64), false)
	f.Fuzz(func(t *testing.T, parties, memo, sender string, returns bool) {
		if len(parties) > 2048 || len(memo) > 256 || len(sender) > 64 || strings.Contains(memo+sender, "\x00") { // The wallet passes on none of these.
			return
		}
		b := newBench(t)
		c, txID := credit("1", parties)
		if c.Memo, c.Counterparty = memo, "B:"+sender; returns {
			original := debit
			original.Account, original.Counterparty, c.Returns = c.Account, c.Counterparty, debit.Payment
			b.call(banking.Commit, original)
		}
		if b.call(banking.Reserve, c) == "pending" {
			body := isotest.Body(b.row("in-" + txID).Owed)
			tx := cmp.Or(body.At("CdtTrfTxInf"), body.At("TxInf"))
			if tx.Get("IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt") != "12.48" || tx.Get("PmtId/TxId", "RtrId") != txID || tx.Get("InstgAgt/FinInstnId/Othr/Id") != "B" ||
				accountIn(cmp.Or(tx.At("CdtrAcct"), tx.At("OrgnlTxRef/DbtrAcct"))) != c.Account {
				t.Errorf("the hub is offered %v", tx.Value())
			}
		}
		b.call(banking.Commit, c)
		isotest.Validate(t, append(b.written, b.Statement(&Page{Day: b.Book.Day, Number: 1, Entries: b.Entries}))...)
	})
}

func TestTheCursorFollowsTheWalletsWordOnlyOnceTheRowsAreCurrent(t *testing.T) {
	b, look := newBench(t), banking.Call{Account: banking.Pool, Cursor: 70}
	b.Current = false
	if b.call(banking.LookUp, look); b.Book.Cursor != 0 {
		t.Error("rows that may be a backup's are taken to have every payment")
	}
	b.Current = true
	b.call(banking.LookUp, look)
	if b.call(banking.LookUp, banking.Call{Account: banking.Pool, Cursor: 60}); b.Book.Cursor != 70 {
		t.Errorf("the cursor is %d", b.Book.Cursor)
	}
}

func TestWhatAMessageSaysOfAllItsTransactionsIsPassedOnOrRefused(t *testing.T) {
	const purpose = "<PmtTpInf><CtgyPurp><Cd>SALA</Cd></CtgyPurp></PmtTpInf>"
	inHeader := func(message string) string { return strings.Replace(message, "</GrpHdr>", purpose+"</GrpHdr>", 1) }
	untyped := strings.Replace(isotest.Set(transfer, "PmtTpInf", ""), "<PmtTpInf></PmtTpInf>", "", 1)
	for _, message := range []string{inHeader(untyped), inHeader(isotest.Set(transfer, "PmtTpInf", "<CtgyPurp><Cd>SALA</Cd></CtgyPurp>"))} {
		b := newBench(t)
		if b.expect(message, "PDNG"); !strings.Contains(b.row(uetr).Order.Parties, "SALA") {
			t.Errorf("the order has only %s", b.row(uetr).Order.Parties)
		}
		b.expect(untyped, "RJCT AM05")
	}
	newBench(t).expect(inHeader(transfer), "RJCT FF01")
	newBench(t).expect(strings.Replace(transfer, "</CdtTrfTxInf>", "</CdtTrfTxInf><SplmtryData><Envlp><x/></Envlp></SplmtryData>", 1), "RJCT FF01")

	b := newBench(t)
	original, txID := credit("1", partiesOf(t))
	b.calls(banking.Commit, original, "committed")
	group := "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId><RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf></OrgnlGrpInf>"
	b.expect(strings.Replace(isotest.Return("R1", uetr, txID, "EUR", "1", noon), "<TxInf>", group+"<TxInf>", 1), "PDNG")
	if parties := b.row(uetr + returnMark + "R1").Order.Parties; !strings.Contains(parties, "FOCR") || !strings.Contains(parties, "MD06") {
		t.Errorf("the return has only %s", parties)
	}
}

func TestAnOfferThatTheRowsHaveLostIsEndedAtTheHub(t *testing.T) {
	b := newBench(t)
	b.Current = false
	lost, txID := credit("1", "")
	b.calls(banking.Release, lost, "released")
	if b.row("in-"+txID) == nil {
		t.Fatal("the hub is left waiting")
	}
	b.owes("in-"+txID, "RJCT MS03")
	b.calls(banking.Release, lost, "released")
	b.owes("in-"+txID, "")
	b.calls(banking.Commit, lost, "committed") // A restore of the ledger has brought it back.
	b.owes("in-"+txID, noticeKind)

	b.Current = true
	unoffered, txID := credit("2", "")
	if b.calls(banking.Release, unoffered, "released"); b.row("in-"+txID) != nil {
		t.Error("the hub is told of a payment that it was never offered")
	}
	isotest.Validate(t, b.written...)
}
