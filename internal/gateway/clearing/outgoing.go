package clearing

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/gateway/iso"
	"example.com/relay/protocol"
)

// An Order is what the wallet is asked for, beside the payment's accounts and amount.
type Order struct {
	Deadline time.Time `json:"deadline"`
	Rate     string    `json:"rate,omitempty"` // The least that the hub will have for one unit of its currency.
	Memo     string    `json:"memo,omitempty"`
	Parties  string    `json:"parties,omitempty"`
}

// order takes a pacs.008 or a pacs.004.
func (r *Round) order(m *Message) string {
	asked := Payment{Name: m.name(), Status: Pending, Refs: m.Refs, Digest: digest(iso.Document("", m.tx.Without("AccptncDtTm", "IntrBkSttlmDt")))}
	cause := r.readOrder(m, &asked)
	p := r.Payments[asked.Name]
	if p == nil {
		if p = r.add(asked); cause != nil {
			p.end(cause)
		}
	} else if !asked.repeats(p) {
		asked.end(refuse("duplicate", "another payment has this UETR or RtrId. This refusal is of this message alone"))
		p = &asked
	}
	return r.reportAs(m.Refs, p)
}

// repeats goes by the accounts and the amount if only the wallet has told of the first.
func (p *Payment) repeats(first *Payment) bool {
	switch {
	case first.Digest != "":
		return p.Digest == first.Digest
	case first.Status == Rejected:
		return true // It is refused either way, and the first reason is the better.
	}
	return p.Account == first.Account && p.Counterparty == first.Counterparty && p.Amount == cmp.Or(first.Amount, p.Amount)
}

// between lists what concerns only a hub and its gateway. All else in a transaction reaches the other hub, or the payment is refused.
var between = []string{
	"IntrBkSttlmDt", "SttlmPrty", "SttlmTmIndctn", "SttlmTmReq", "AccptncDtTm", "PoolgAdjstmntDt", "InstgAgt", "InstdAgt", "InstrForNxtAgt", "ClrSysRef",
	"OrgnlGrpInf", "OrgnlClrSysRef", "OrgnlIntrBkSttlmAmt", "OrgnlIntrBkSttlmDt", "OrgnlTxRef", // The other gateway has the original.
}

// readOrder fills in a payment, or says why it cannot be made. What depends on the time comes last, so that a late repeat is still known.
func (r *Round) readOrder(m *Message, p *Payment) (cause *client.Error) {
	shape, amount, instructed, readEnds := iso.Transfer, "IntrBkSttlmAmt", "InstdAmt", r.readAccounts
	if m.isReturn() {
		shape, amount, instructed, readEnds = iso.Return, "RtrdIntrBkSttlmAmt", "RtrdInstdAmt", r.readOriginal
	}
	tx, err := shape.Rebuild(m.tx.Without(between...).With(m.tx.At("PmtId").Without("ClrSysRef")))
	if err != nil {
		return refuse("invalid", "%v", err)
	}
	ours := r.Book.Ledger
	if money := tx.At(amount); money.Currency != ours.Asset {
		return refuse("wrong_currency", "the amount is in %s, and this gateway settles in %s", money.Currency, ours.Asset)
	} else if p.Amount, err = iso.Units(money.Text, ours.Scale); err != nil {
		return refuse("bad_amount", "%v", err)
	}
	if cause = readEnds(tx, p); cause != nil {
		return cause
	}
	o := &Order{Memo: memoOf(tx)}
	if p.Returns != "" {
		o.Memo = returnMemo + p.Returns
	}
	// Beside an instructed amount in another currency, a rate is that of a conversion which has been made already.
	if first := tx.At(instructed); first == nil || first.Currency == ours.Asset {
		o.Rate, tx = tx.Get("XchgRate"), tx.Without("XchgRate")
	}
	o.Parties = compact(map[string]any{member: tx.Without(amount, "RtrId", "OrgnlTxId").With(tx.At("PmtId").Without("TxId")).Value()})
	if len(o.Parties) > protocol.MaxParties {
		return refuse("parties_too_long", "the parties and remittance take %d bytes, and may take %d", len(o.Parties), protocol.MaxParties)
	}
	o.Deadline, cause = r.deadlineOf(m)
	p.Order = o
	return cause
}

func (r *Round) readAccounts(tx *iso.Element, p *Payment) *client.Error {
	debtor, creditor := accountIn(tx.At("DbtrAcct")), accountIn(tx.At("CdtrAcct"))
	ledger := r.ledgerOf(tx.At("CdtrAgt/FinInstnId"))
	switch {
	case debtor == "" || !r.Settings.Customer(debtor):
		return refuse("bad_debtor", "DbtrAcct must have only letters, digits, - and _, and begin with one of %v", r.Settings.Wallet.Prefixes)
	case creditor == "":
		return refuse("unknown_account", "CdtrAcct may have only letters, digits, - and _")
	case ledger == "":
		return refuse("unknown_bank", "the gateway's table of banks does not have the BIC or clearing number of CdtrAgt")
	}
	p.Account, p.Counterparty = debtor, ledger+":"+creditor
	return nil
}

// accountIn is empty unless an account can have that name. Whether it exists is for its own hub to say.
func accountIn(account *iso.Element) string {
	if name := account.Get("Id/IBAN", "Id/Othr/Id"); protocol.ValidName(name) {
		return name
	}
	return ""
}

// ledgerOf takes a branch's BIC for its bank's, unless the branch is listed.
func (r *Round) ledgerOf(bank *iso.Element) string {
	listed := r.Settings.Banks
	if bic := bank.Get("BICFI"); bic != "" {
		return cmp.Or(listed[bic], listed[bic[:8]], listed[bic[:8]+"XXX"])
	}
	return listed[strings.TrimPrefix(bank.Get("ClrSysMmbId/ClrSysId/Cd", "ClrSysMmbId/ClrSysId/Prtry")+":"+bank.Get("ClrSysMmbId/MmbId"), ":")]
}

// readOriginal sends a return the way that its original came. Any sender can give its payment the UETR of another's.
func (r *Round) readOriginal(tx *iso.Element, p *Payment) *client.Error {
	original := r.Payments[incomingName(tx.Get("OrgnlTxId"))]
	if alike := r.aliased(credited(p.UETR)); tx.At("OrgnlTxId") == nil && len(alike) == 1 {
		original = alike[0]
	}
	// A camt.054 may not have had the UETR by which the hub knows the payment.
	if original == nil || original.Status != Settled || original.UETR != p.UETR && original.Kind != noticeKind {
		return refuse("no_original", "OrgnlUETR and OrgnlTxId must name exactly one payment that the hub was credited")
	}
	p.Account, p.Counterparty, p.Returns = original.Account, original.Counterparty, original.ID
	others, left := r.aliased(returnsOf(p.UETR)), original.Amount
	for _, other := range others {
		if other.Status != Rejected && other.Returns == original.ID {
			left -= other.Amount
		}
	}
	if p.Amount > left || len(others) >= MaxAliased {
		return refuse("over_return", "only %s is left to return, or there have been %d returns", client.Decimal(left, r.Book.Ledger.Scale), MaxAliased)
	}
	return nil
}

func (r *Round) deadlineOf(m *Message) (time.Time, *client.Error) {
	text := cmp.Or(m.tx.Get("AccptncDtTm"), m.body.Get("GrpHdr/CreDtTm"))
	began, err := time.Parse(time.RFC3339, text)
	deadline := began.Add(min(r.Now.Sub(began), 0) + r.Settings.Deadline.Duration)
	switch {
	case err != nil:
		return time.Time{}, refuse("bad_time", "AccptncDtTm, or else CreDtTm, must be a time with its zone, and is %.40q", text)
	case began.Sub(r.Now) > time.Minute:
		return time.Time{}, refuse("bad_time", "%s is over a minute ahead of the gateway's clock", iso.Time(began))
	case !deadline.After(r.Now):
		return time.Time{}, refuse("expired", "the payment's time ran out at %s", iso.Time(deadline))
	}
	return deadline.UTC(), nil
}

const (
	// member is where party data has a transaction.
	member = "iso20022"
	// returnMemo, with the original's ID, is for people to read. Anybody can write it, so it makes nothing a return.
	returnMemo = "Return of "
)

// memoOf is for a receiver that has no gateway. Whatever is too long for it is still in the party data.
func memoOf(tx *iso.Element) string {
	var lines []string
	for _, line := range tx.At("RmtInf").All("Ustrd") {
		lines = append(lines, line.Text)
	}
	if memo := strings.Join(lines, " "); len(memo) <= protocol.MaxMemo {
		return memo
	}
	return ""
}

func compact(value any) string {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // It has only text, or came from JSON.
	return strings.TrimSpace(text.String())
}

// ForWallet is a pending payment's order. Its least amount cannot be met, so until that is set it can only learn how the payment ended.
func (p *Payment) ForWallet(ledger string) client.Order {
	return client.Order{
		Key: p.Name, Sender: ledger + ":" + p.Account, Receiver: p.Counterparty, Send: max(p.Amount, 1), MinAmount: int64(protocol.MaxAmount),
		Mode: client.Atomic, Deadline: p.Order.Deadline, Memo: p.Order.Memo, Returns: p.Returns, Parties: client.Parties(p.Order.Parties),
	}
}

// LeastAt is what an amount must bring at a rate, rounded down. It is at least 1.
func LeastAt(amount int64, rate *big.Rat, fromScale, toScale int) int64 {
	power := func(scale int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil) }
	least := new(big.Rat).SetFrac(power(toScale), power(fromScale))
	least.Mul(least, rate).Mul(least, big.NewRat(amount, 1))
	if whole := new(big.Int).Quo(least.Num(), least.Denom()); whole.IsInt64() {
		return min(max(whole.Int64(), 1), int64(protocol.MaxAmount))
	}
	return int64(protocol.MaxAmount)
}

// Ended takes the wallet's word that an outgoing payment is final.
func (r *Round) Ended(name string, end *client.Payment) {
	switch p, failure := r.Payments[name], cmp.Or(end.Failure, refuse("reason_unknown", "the payment was not made")); {
	case p.Final():
	case end.State == client.Paid:
		p.ID = end.ID
		r.tell(p, nil)
	default:
		r.tell(p, failure)
	}
}

// Hindered takes an error of the wallet's, which is no outcome. It reports whether the payment has ended.
func (r *Round) Hindered(name string, cause *client.Error) bool {
	p := r.Payments[name]
	if p.Final() || p.Approved {
		return p.Final()
	}
	passing := slices.Contains([]string{"unavailable", "busy", "disk_full", "unauthenticated"}, cause.Code)
	if !passing || r.Now.After(p.Order.Deadline) {
		r.tell(p, cause)
	}
	return p.Final()
}

// Adopt takes a payment that the wallet has under way. Rows from a backup may lack it, or its approval.
func (r *Round) Adopt(seen *client.Payment) {
	_, account, _ := strings.Cut(seen.Sender, ":")
	refs, ours := refsIn(seen.Key)
	switch p := r.Payments[seen.Key]; {
	case !ours || !r.Settings.Customer(account):
	case p == nil: // It has no amount, so it is not approved again.
		r.add(Payment{
			Name: seen.Key, Status: Pending, Account: account, Counterparty: seen.Receiver, Refs: refs, Returns: seen.Returns,
			Order: &Order{Deadline: seen.Deadline}, Approved: true,
		})
	case !p.Final():
		p.Approved = true
	}
}

// refsIn reads a key, and reports whether it may be a gateway's.
func refsIn(key string) (refs Refs, ours bool) {
	var returns bool
	if refs.UETR, refs.TxID, returns = strings.Cut(key, returnMark); returns {
		refs.Kind = returnKind
	}
	return refs, iso.UETR.Allows(refs.UETR) && (refs.TxID == "" || iso.Ref.Allows(refs.TxID))
}
