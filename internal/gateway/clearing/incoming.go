package clearing

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"strings"

	"example.com/relay/client/banking"
	"example.com/relay/internal/gateway/iso"
)

const notProvided = "NOTPROVIDED"

// offer puts an incoming payment to the hub. It returns nil if that cannot be done, or not with all that the payment says.
func (r *Round) offer(c *banking.Call) *Payment {
	if r.Full {
		return nil
	}
	p := seenIn(c)
	var data map[string]any
	decoder := json.NewDecoder(strings.NewReader(string(c.Parties)))
	decoder.UseNumber()
	_ = decoder.Decode(&data) // The wallet has checked that it is an object, or nothing.

	kind, body, shape, build := transferKind, "FIToFICstmrCdtTrf", iso.Transfer, r.transfer
	if original := r.originalOf(c); original == nil {
		p.Returns = "" // The hub never ordered what it sends back, and so is offered a transfer.
	} else {
		kind, body, shape = returnKind, "PmtRtr", iso.Return
		build = func(c *banking.Call, p *Payment, data map[string]any) *iso.Element {
			return r.giveBack(c, p, data, original)
		}
	}
	// Only the sender's ledger is known for sure. All else that it says of banks and people is its own word.
	from, _, _ := strings.Cut(c.Counterparty, ":")
	tx, err := shape.Rebuild(build(c, &p, data).With(iso.Text("InstgAgt/FinInstnId/Othr/Id", from)))
	if err != nil || !iso.Writable(c.Memo) || !namesEnds(cmp.Or(tx.At("RtrChain"), tx), c) {
		slog.Debug("declined a payment whose party data or memo cannot be passed on", "id", c.Payment, "error", err)
		return nil
	}
	if _, sender, _ := strings.Cut(c.Counterparty, ":"); p.Returns != "" {
		tx = tx.With(iso.New("OrgnlTxRef", account("DbtrAcct", c.Account), account("CdtrAcct", sender)))
	}
	if delete(data, member); len(data) > 0 {
		rest := strings.NewReplacer("\ufffe", `\ufffe`, "\uffff", `\uffff`).Replace(compact(data))
		tx = tx.With(iso.Text("SplmtryData/Envlp/Parties", rest))
	}
	p.Status, p.Kind, p.UETR = Pending, kind, tx.Get("PmtId/UETR", "OrgnlUETR")
	p.InstrID, p.EndToEndID = tx.Get("PmtId/InstrId", "OrgnlInstrId"), tx.Get("PmtId/EndToEndId", "OrgnlEndToEndId")
	header := r.header(p.MessageID).With(iso.Text("NbOfTxs", "1"), iso.Text("IntrBkSttlmDt", r.Book.Day), iso.Text("SttlmInf/SttlmMtd", "CLRG"))
	p.Owed = iso.Document(kind, iso.New(body, header, tx))
	return r.add(p)
}

// namesEnds keeps party data from having the hub credit another account than the payment is for.
func namesEnds(tx *iso.Element, c *banking.Call) bool {
	_, sender, _ := strings.Cut(c.Counterparty, ":")
	names := func(element, name string) bool {
		return tx.At(element) == nil || accountIn(tx.At(element)) == accountIn(account(element, name))
	}
	return len(c.Account) <= maxAccount && names("CdtrAcct", c.Account) && names("DbtrAcct", sender)
}

// originalOf is the payment that an incoming one sends back: one of ours, between the same two accounts.
func (r *Round) originalOf(c *banking.Call) *Payment {
	if c.Returns == "" {
		return nil
	}
	for _, p := range r.Payments {
		if p.Paid() == c.Returns && p.UETR != "" && p.Account == c.Account && p.Counterparty == c.Counterparty {
			return p
		}
	}
	return nil
}

// hubsReturn reports whether another hub has made the return that a call offers.
func hubsReturn(c *banking.Call) bool {
	var data struct {
		Tx struct{ OrgnlUETR string } `json:"iso20022"`
	}
	return json.Unmarshal([]byte(c.Parties), &data) == nil && iso.UETR.Allows(data.Tx.OrgnlUETR)
}

func (r *Round) transfer(c *banking.Call, p *Payment, data map[string]any) *iso.Element {
	value, carried := data[member]
	tx := iso.Transfer.FromValue("CdtTrfTxInf", value)
	if !carried {
		from, sender, _ := strings.Cut(c.Counterparty, ":")
		tx = iso.New("CdtTrfTxInf",
			iso.New("PmtId", iso.Text("EndToEndId", notProvided), iso.Text("UETR", p.UETR)), iso.Text("ChrgBr", "SLEV"),
			iso.Text("Dbtr/Nm", nameIn(data, "originator")), account("DbtrAcct", sender), iso.Text("DbtrAgt/FinInstnId/Othr/Id", cmp.Or(from, notProvided)),
			iso.Text("Cdtr/Nm", nameIn(data, "beneficiary")), account("CdtrAcct", c.Account), r.bank("CdtrAgt"))
	}
	if c.Memo != memoOf(tx) {
		remittance := cmp.Or(tx.At("RmtInf"), new(iso.Element))
		tx = tx.With(iso.New("RmtInf", append(iso.Lines("Ustrd", c.Memo, 140), remittance.Children...)...))
	}
	if id := tx.At("PmtId"); id != nil {
		tx = tx.With(id.With(iso.Text("TxId", p.TxID)))
	}
	return tx.With(r.Book.money("IntrBkSttlmAmt", c.Amount))
}

// nameIn finds the name in the party data of a sender that has no gateway. The hub also gets all of that as it is.
func nameIn(data map[string]any, party string) string {
	about, _ := data[party].(map[string]any)
	if name, _ := about["name"].(string); iso.Shape("140").Allows(name) {
		return name
	}
	return notProvided
}

func (r *Round) giveBack(c *banking.Call, p *Payment, data map[string]any, original *Payment) *iso.Element {
	value, carried := data[member]
	tx := iso.Return.FromValue("TxInf", value)
	if !carried {
		tx = iso.New("TxInf/RtrRsnInf", iso.Text("Rsn/Cd", "MS02"))
	}
	if c.Memo != returnMemo+original.ID && c.Memo != "" {
		tx.Children = append(tx.Children, iso.New("RtrRsnInf", iso.Lines("AddtlInf", c.Memo, 105)...))
	}
	return tx.Without("OrgnlGrpInf", "OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId").With(original.Refs.original()...).
		With(iso.Text("RtrId", p.TxID), r.Book.money("RtrdIntrBkSttlmAmt", c.Amount))
}

// verdictOf reads a hub's TxSts. It is Pending for one that is neither a yes nor a no, and empty for one that a hub may not give.
func verdictOf(status string) Status {
	switch status {
	case "ACCP", "ACSP":
		return Accepted
	case "RJCT":
		return Rejected
	case "RCVD", "ACTC", "PDNG":
		return Pending
	}
	return ""
}

// answer takes a hub's pacs.002. Only its first yes or no counts.
func (r *Round) answer(m *Message) string {
	switch p, verdict := r.offered(m), verdictOf(m.tx.Get("TxSts")); {
	case p == nil || verdict == Pending:
	case p.Status == Pending:
		p.Status, p.Owed = verdict, ""
		if why := m.tx.All("StsRsnInf"); verdict == Rejected && why != nil && iso.Shape("4").Allows(why[0].Get("Rsn/Cd")) {
			p.Reason = why[0].Get("Rsn/Cd")
		}
	case p.Status == Rejected && verdict == Accepted && p.Owed == "": // The hub may have had the end before the beginning.
		p.Owed = r.report(p)
	}
	return ""
}
