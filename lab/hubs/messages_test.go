package hubs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/gateway/clearing"
	"example.com/relay/lab/testkit/isotest"
	"example.com/relay/lab/testkit/slow"
)

func transfer() (uetr, message string) {
	uetr = isotest.NewUETR()
	return uetr, isotest.Transfer(uetr, time.Now())
}

// crosses sends a transfer, and compares what the other hub gets.
func (b *bank) crosses(uetr, message string) {
	b.Helper()
	b.end(message, "ACSC")
	isotest.Intact(b, isotest.Body(message).At("CdtTrfTxInf"), b.other.hears("CdtTrfTxInf", uetr))
}

func TestPartiesAndRemittanceArriveWholeOrNotAtAll(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, options{})
	uetr, message := transfer()
	w.a.crosses(uetr, message)
	if got := w.b.hears("CdtTrfTxInf", uetr).At("IntrBkSttlmAmt"); got.Currency+got.Text != "USD12.48" {
		t.Errorf("the far hub is offered %+v", got)
	}
	w.a.hears("TxInfAndSts", "<OrgnlUETR>"+uetr+"</OrgnlUETR><TxSts>ACSC")
	w.b.hears("TxInfAndSts", "<OrgnlUETR>"+uetr+"</OrgnlUETR><TxSts>ACSC")

	other := func(name string) string { return "<Id><Othr><Id>" + name + "</Id></Othr></Id>" }
	rate := func(rate string) [2]string {
		return [2]string{"ChrgBr", "SLEV</ChrgBr><XchgRate>" + rate + "</XchgRate><ChrgBr>"}
	}
	for _, c := range []struct {
		change [2]string
		want   string
	}{
		{[2]string{"RmtInf", strings.Repeat("<Ustrd>"+strings.Repeat("x", 140)+"</Ustrd>", 12)}, "RJCT RR07"},
		{[2]string{"CdtrAcct", other(closed)}, "RJCT AC03"},
		{[2]string{"CdtrAcct", other("nobody")}, "RJCT AC03"},
		{[2]string{"DbtrAcct", other("1")}, "RJCT AC02"}, // A customer of the wallet's own.
		{[2]string{"IntrBkSttlmAmt", "2000000000"}, "RJCT AM04"},
		{[2]string{"IntrBkSttlmAmt", "0.01"}, "RJCT AM09"},
		{rate("0.9984"), "ACSC"},
		{rate("0.9992"), "RJCT AM09"},
		{[2]string{"CdtrAgt", "<FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId>"}, "ACSC"}, // Within the bank.
	} {
		_, message := transfer()
		w.a.end(strings.Replace(isotest.Set(message, c.change[0], c.change[1]), "<ChrgBr></ChrgBr>", "", 1), c.want)
	}
	if answer := w.a.send(isotest.Recall(uetr)); isotest.Body(answer).Get("Sts/Conf") != "RJCR" {
		t.Errorf("a recall is answered with %s", answer)
	}
	w.audit()
}

func TestFedwiresSamplesCrossIntact(t *testing.T) {
	slow.Heavy(t)
	folder := filepath.Join(isotest.Outside(t), "fedwire")
	w := newWorld(t, options{})
	load := func(path, uetrElement, uetr string) string {
		text, err := os.ReadFile(path)
		w.check(err)
		return isotest.Set(isotest.Set(string(text), uetrElement, uetr), "CreDtTm", time.Now().Format(time.RFC3339))
	}
	samples, _ := filepath.Glob(folder + "/*pacs.008.xml")
	if len(samples) != 9 {
		t.Fatalf("there are %d samples, and not nine", len(samples))
	}
	var first string
	for _, path := range samples { // Only the UETR and the time are changed.
		uetr := isotest.NewUETR()
		if w.b.crosses(uetr, load(path, "UETR", uetr)); first == "" {
			first = uetr
		}
	}
	w.audit()
	back := strings.ReplaceAll(load(folder+"/PaymentReturn_Scenario1_Step4_pacs.004.xml", "OrgnlUETR", first), "USD", "EUR")
	w.a.end(back, "ACSC")
	isotest.Intact(t, isotest.Body(back).At("TxInf"), w.b.hears("TxInf", first))
	w.b.end(load(folder+"/CustomerCreditTransfer_Scenario3_Step2_pacs.028.xml", "OrgnlUETR", first), "ACSC")
	w.audit()
}

// credited requires that the hub has been, so many times under a UETR.
func (b *bank) credited(uetr string, want int) {
	b.Helper()
	books, err := b.books()
	b.check(err)
	for _, l := range books {
		if l.UETR == uetr && l.Incoming && l.Status == "ACSC" {
			want--
		}
	}
	if want != 0 {
		b.Errorf("the hub of %s has %d too few credits under %s", b.ledger, want, uetr)
	}
}

// repeats sends a paid message again, as it was and with changes.
func (b *bank) repeats(uetr, message string) {
	b.Helper()
	fresh := isotest.Set(isotest.Set(message, "CreDtTm", time.Now().Format(time.RFC3339)), "MsgId", "another")
	b.end(isotest.Set(fresh, "DbtrAcct", "<Id><IBAN>DE02120300000000202051</IBAN></Id>"), "RJCT AM05")
	b.end(isotest.Set(fresh, "IntrBkSttlmAmt", "12.51"), "RJCT AM05")
	b.end(message, "ACSC")
	b.end(fresh, "ACSC")
	b.end(isotest.Enquiry(uetr), "ACSC")
}

func TestARepeatPaysOnce(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	uetr, began := isotest.NewUETR(), time.Now().Add(-18*time.Second)
	message, answers := isotest.Transfer(uetr, began), make(chan string)
	for i := range 20 { // All at once, and half of them with another debtor.
		go func() {
			_, answer, _ := read(w.a.asHub.Post(w.a.url+"/messages", "", strings.NewReader(isotest.Set(message, "DbtrAcct", fmt.Sprintf("<Id><Othr><Id>7%d</Id></Othr></Id>", i%2)))))
			answers <- isotest.Outcome(answer)
		}()
	}
	duplicates := 0
	for range 20 {
		if <-answers == "RJCT AM05" {
			duplicates++
		}
	}
	if duplicates != 10 {
		t.Errorf("%d of the 20 are called duplicates", duplicates)
	}
	w.a.end(isotest.Enquiry(uetr), "ACSC")

	second := isotest.NewUETR()
	message = isotest.Transfer(second, began)
	w.a.end(message, "ACSC")
	w.a.repeats(second, message)
	time.Sleep(time.Until(began.Add(31 * time.Second)))
	w.a.gateways[0].restart()
	w.a.repeats(second, message)

	barred, message := transfer()
	w.a.end(isotest.Enquiry(barred), "RJCT AG09")
	w.a.gateways[0].restart()
	w.a.end(message, "RJCT AG09")

	refused, message := transfer() // A refusal is as final.
	w.a.end(strings.ReplaceAll(message, "EUR", "USD"), "RJCT AM03")
	w.a.end(isotest.Set(message, "MsgId", "mended"), "RJCT AM05")

	w.audit()
	for uetr, times := range map[string]int{uetr: 1, second: 1, barred: 0, refused: 0} {
		w.b.credited(uetr, times)
	}
	if pool, err := w.a.wallet().Account(t.Context(), "A:pool"); err != nil || pool.Available != funding-2500 {
		t.Errorf("the pool has %d (%v)", pool.Available, err)
	}
}

// order pays from a wallet's own customer.
func (b *bank) order(o client.Order) client.Payment {
	b.Helper()
	o.Key = client.NewKey()
	_, err := b.wallet().Pay(b.Context(), o)
	b.check(err)
	p, err := b.wallet().Wait(b.Context(), o.Sender, o.Key)
	b.check(err)
	return p
}

func TestAPlainWalletPaysAnIBANAndGetsAReturn(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, options{})
	plain := client.Order{Sender: "A:1", Receiver: "B:" + isotest.Creditor, Amount: 1000, MaxCost: 1010}
	o := plain
	o.Memo, o.Parties = strings.Repeat("é", 100)+"<&>"+strings.Repeat("m", 50), `{"originator":{"name":"Amina Otieno","born":19800229123456789012}}`
	paid := w.a.order(o)
	tx := w.b.hears("CdtTrfTxInf", paid.ID[:32])
	if lines := tx.At("RmtInf").All("Ustrd"); paid.State != client.Paid || tx.Get("CdtrAcct/Id/IBAN") != isotest.Creditor || tx.Get("Dbtr/Nm") != "Amina Otieno" ||
		len(lines) != 2 || lines[0].Text+lines[1].Text != o.Memo || !strings.Contains(tx.Get("SplmtryData/Envlp/Parties"), "19800229123456789012") {
		t.Fatalf("%+v reaches the hub as %v", paid, tx.Value())
	}
	w.audit()
	back := func(id, amount string) string {
		return isotest.Return(id, tx.Get("PmtId/UETR"), "", "USD", amount, time.Now())
	}
	first := back("R1", "6.00")
	w.b.end(first, "ACSC")
	w.b.end(first, "ACSC")
	w.b.end(back("R1", "1.00"), "RJCT AM05")
	w.b.end(back("R2", "4.01"), "RJCT AM09")
	w.b.end(isotest.Return("R3", isotest.NewUETR(), "", "USD", "1.00", time.Now()), "RJCT AG09")
	w.eventually(func() error {
		history, err := w.a.wallet().History(t.Context(), "A:1", 0)
		if err == nil && (history.Events[0].Payment.Returns != paid.ID || history.Events[0].Payment.Amount != 598) {
			return fmt.Errorf("the sender's history is %+v", history)
		}
		return err
	})

	// And the other way about: the hub pays a plain wallet's customer, who sends it back.
	uetr, message := transfer()
	w.a.end(isotest.Set(message, "CdtrAcct", "<Id><Othr><Id>2</Id></Othr></Id>"), "ACSC")
	var got client.Payment
	w.eventually(func() error {
		history, err := w.b.wallet().History(t.Context(), "B:2", 0)
		if err != nil || len(history.Events) == 0 {
			return errors.Join(err, errors.New("it has no history"))
		}
		got = history.Events[0].Payment
		return nil
	})
	w.b.order(client.Order{Sender: "B:2", Returns: got.ID, Whole: true, MinAmount: 1, Memo: "not mine"})
	if tx := w.a.hears("TxInf", uetr); got.Memo != " invoice 42 " || tx.Get("RtrdIntrBkSttlmAmt") != "12.46" || tx.Get("OrgnlTxId") != "T-"+uetr[:8] {
		t.Errorf("%+v comes back as %v", got, tx.Value())
	}

	// A transfer within the ledger is not offered first.
	w.relay("issue", "B:"+isotest.Creditor, "3.00")
	if entry := w.b.hears("Ntfctn/Ntry", isotest.Creditor); entry.Get("Amt")+entry.Get("CdtDbtInd") != "3.00CRDT" {
		t.Errorf("the hub is told of %v", entry.Value())
	}

	// Only the hub spends its customers' money.
	if p := w.b.order(client.Order{Sender: plain.Receiver, Receiver: "A:1", Amount: 1, MaxCost: 10}); p.Failure == nil || p.Failure.Code != "not_approved" {
		t.Errorf("an order that is not the hub's ends as %+v", p)
	}

	claim := func(creditor, more string) client.Parties {
		return client.Parties(`{"iso20022":{"PmtId":{"EndToEndId":"E","UETR":"` + uetr + `"},"ChrgBr":"SLEV","Cdtr":"","DbtrAgt":{"FinInstnId":""},"CdtrAgt":{"FinInstnId":""},` +
			`"DbtrAcct":{"Id":{"Othr":{"Id":"1"}}},"CdtrAcct":{"Id":{"IBAN":"` + creditor + `"}},` + more + `}}`)
	}
	for parties, want := range map[client.Parties]client.State{
		claim(isotest.Creditor, `"Dbtr":{"Nm":"</Nm><!DOCTYPE x>]]>"},"IntrBkSttlmAmt":"USD 999999"`): client.Paid,
		claim(isotest.Debtor, `"Dbtr":{"Nm":"another creditor"}`):                                     client.Refunded,
		claim(isotest.Creditor, `"Dbtr":{"Nm":"`+strings.Repeat("n", 141)+`"}`):                       client.Refunded,
		claim(isotest.Creditor, `"Dbtr":{"Nm":"\u0007"}`):                                             client.Refunded,
		claim(isotest.Creditor, `"Dbtr":{"Nm><x":"y"}`):                                               client.Refunded,
		`{"iso20022":[1,null]}`:                        client.Refunded,
		`{"originator":{"name":7},"x":"\uffff\u0007"}`: client.Paid,
	} {
		o := plain
		o.Parties = parties
		p := w.a.order(o)
		if (p.State == client.Paid) != (want == client.Paid) || want == client.Paid && w.b.hears("CdtTrfTxInf", p.ID[:32]).Get("IntrBkSttlmAmt") != "10.00" {
			t.Errorf("a payment with %s ends as %+v", parties, p)
		}
	}
	w.audit()
}

// Only a return is bound to the holder who made its original. An ordinary payment would go to whoever has the account now.
func TestAReturnFromBeyondTheHorizonDoesNotPayTheNextHolder(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{horizon: 3 * time.Second})
	w.relay("accounts", "open", "A:shop")
	w.relay("issue", "A:shop", "10.02")
	paid := w.a.order(client.Order{Sender: "A:shop", Receiver: "B:" + isotest.Creditor, Amount: 1000, MaxCost: 1002})
	uetr := w.b.hears("CdtTrfTxInf", paid.ID[:32]).Get("PmtId/UETR")
	w.audit()
	w.relay("accounts", "close", "A:shop")
	w.relay("accounts", "reopen", "A:shop")
	w.eventually(func() error {
		w.b.order(client.Order{Sender: "B:1", Receiver: "B:2", Amount: 1, MaxCost: 1}) // A ledger's time passes with its changes.
		_, err := w.b.wallet().Quote(t.Context(), client.Order{Sender: "B:" + isotest.Creditor, Returns: paid.ID, Send: 100})
		if refusal, _ := err.(*client.Error); refusal == nil || refusal.Code != "no_original" && refusal.Code != "too_old" {
			return fmt.Errorf("the quote of a return gets %v", err)
		}
		return nil
	})
	w.b.end(isotest.Return("R1", uetr, paid.ID[:32], "USD", "10.00", time.Now()), "RJCT AG09")
	w.audit()
	if next, err := w.a.wallet().Account(t.Context(), "A:shop"); err != nil || next.Available != 0 {
		t.Errorf("the next holder has %d (%v)", next.Available, err)
	}
}

func TestAReturnCanBeReturnedAndAMemoMakesNoReturn(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	uetr, message := transfer()
	w.a.end(message, "ACSC")
	w.audit()
	w.b.end(isotest.Return("R1", uetr, w.b.hears("CdtTrfTxInf", uetr).Get("PmtId/TxId"), "USD", "6.00", time.Now()), "ACSC")
	w.audit()
	w.a.end(isotest.Return("R2", uetr, w.a.hears("TxInf", uetr).Get("RtrId"), "EUR", "5.98", time.Now()), "ACSC")
	if tx := w.b.hears("TxInf", uetr); tx.Get("OrgnlTxId") != "R1" || tx.Get("RtrdIntrBkSttlmAmt") != "5.96" {
		t.Errorf("the return comes back as %v", tx.Value())
	}

	first, err := w.a.wallet().Payment(t.Context(), "A:"+isotest.Debtor, uetr)
	w.check(err)
	other, message := transfer()
	message = strings.NewReplacer(isotest.Debtor, isotest.Creditor, isotest.Creditor, isotest.Debtor, "EUR", "USD", "AAAADEFF", "BBBBGB2L", "BBBBGB2L", "AAAADEFF").Replace(message)
	w.b.crosses(other, isotest.Set(message, "RmtInf", "<Ustrd>Return of "+first.ID+"</Ustrd>"))
	w.audit()
}

func TestAqBankingReadsTheDaysStatement(t *testing.T) {
	slow.Heavy(t)
	if _, err := exec.LookPath("aqbanking-cli"); err != nil {
		t.Fatal("this needs AqBanking: apt-get install aqbanking-tools")
	}
	w := newWorld(t, options{})
	for range clearing.PageSize / 50 { // With the funding, that is one more than a page has.
		ended := make(chan line)
		for n := range 50 {
			go func() { ended <- w.banks()[n%5/4].pay(fmt.Sprint(7100+n), fmt.Sprint(7200+n), "rent") }()
		}
		for range 50 {
			if l := <-ended; l.Status != "ACSC" {
				t.Fatalf("a payment ends as %+v", l)
			}
		}
	}
	w.auditBooks()
	pool, err := w.a.wallet().Account(t.Context(), "A:pool")
	w.check(err)

	// All that is moved into the past, and the day after it has no entries.
	w.a.gateways[0].kill()
	w.check(w.a.sql(`UPDATE entries e SET day = '2020-02-28', number = n.number
		FROM (SELECT end_id, row_number() OVER (ORDER BY day, number) AS number FROM entries) n WHERE n.end_id = e.end_id`))
	yesterday := time.Now().UTC().AddDate(0, 0, -1)
	day := yesterday.AddDate(0, 0, -1).Format(time.DateOnly)
	w.check(w.a.sql(`UPDATE entries SET day = '` + day + `'; UPDATE book SET record = (record::jsonb || '{"day": "` + day + `", "unstated": "` + day + `"}')::json`))
	w.a.gateways[0].start()
	empty := w.a.hears("Stmt", "<Id>"+yesterday.Format(time.DateOnly))
	closing := client.Decimal(pool.Available, 2)
	if both := empty.All("Bal"); empty.At("Ntry") != nil || both[0].Get("Amt") != closing || both[1].Get("Amt") != closing {
		t.Errorf("the statement of a day without entries is %v", empty.Value())
	}

	aq := func(args ...string) string {
		cmd := exec.Command("aqbanking-cli", append(args, "-c", w.a.path("context"))...)
		cmd.Env = append(os.Environ(), "HOME="+w.a.folder)
		said, err := cmd.Output()
		w.check(err)
		return string(said)
	}
	var entries, total int64
	pages := map[string]bool{}
	for _, message := range w.a.toHub.record() {
		if page := isotest.Body(message).At("Stmt"); page.Get("Id") == day && !pages[page.Get("StmtPgntn/PgNb")] {
			pages[page.Get("StmtPgntn/PgNb")] = true
			w.check(os.WriteFile(w.a.path("page.xml"), []byte(message), 0o600))
			aq("import", "--importer=xml", "--profile=camt_053_001_04", "-f", w.a.path("page.xml"))
			for amount := range strings.FieldsSeq(aq("listtrans", "--template=$(valueAsString)")) {
				cents, err := strconv.ParseInt(strings.Replace(amount, ".", "", 1), 10, 64)
				w.check(err)
				entries, total = entries+1, total+cents
			}
		}
	}
	if balance := aq("listbal"); len(pages) != 2 || entries != clearing.PageSize+1 || total != pool.Available || !strings.Contains(balance, "\t"+closing+"\t") {
		t.Errorf("AqBanking reads %d pages, with %d entries that come to %d, and the balance %q. The pool has %s", len(pages), entries, total, balance, closing)
	}
	w.audit()
}

func TestAReturnOfAPlainTransferIsRefusedWithThatCause(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	w.relay("issue", "B:"+isotest.Creditor, "3.00")
	refs := w.b.hears("Ntfctn/Ntry", isotest.Creditor).At("NtryDtls/TxDtls/Refs")
	answer := w.b.end(isotest.Return("R1", refs.Get("UETR"), refs.Get("TxId"), "USD", "1.00", time.Now()), "RJCT AG09")
	if !strings.Contains(answer, "plain transfer") {
		t.Errorf("the hub is told %s", answer)
	}
}
