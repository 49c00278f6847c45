package clearing

import (
	"cmp"
	"slices"
	"strings"

	"example.com/relay/internal/gateway/iso"
)

// The kinds of message that a gateway writes.
const (
	transferKind = "pacs.008.001.08"
	returnKind   = "pacs.004.001.10"
	reportKind   = "pacs.002.001.10"
)

// A form is a message that a gateway reads.
type form struct {
	kind, body, transaction string
	versions                []string
	uetr                    string // Where its transaction has one, if it must.
	take                    func(*Round, *Message) string
}

func forms() []form {
	return []form{
		{"pacs.008.001.", "FIToFICstmrCdtTrf", "CdtTrfTxInf", []string{"08", "11"}, "PmtId/UETR", (*Round).order},
		{"pacs.004.001.", "PmtRtr", "TxInf", []string{"10"}, "OrgnlUETR", (*Round).order},
		{"pacs.002.001.", "FIToFIPmtStsRpt", "TxInfAndSts", []string{"10", "13"}, "", (*Round).answer},
		{"pacs.028.001.", "FIToFIPmtStsReq", "TxInf", []string{"03"}, "OrgnlUETR", (*Round).enquire},
		{"camt.056.001.", "FIToFIPmtCxlReq", "Undrlyg/TxInf", []string{"08"}, "", (*Round).refuseRecall},
	}
}

// A Message is one from the hub, that names a transaction.
type Message struct {
	Refs // Of that transaction.

	take     func(*Round, *Message) string
	body, tx *iso.Element
}

// Read returns a message, or else the admi.002 that refuses it. That says nothing of any payment.
func Read(data []byte) (m *Message, refusal string) {
	kind, body, fault := iso.Read(data)
	if fault == nil {
		m, fault = understand(kind, body)
	}
	if fault != nil {
		return nil, Refusal(messageID(body), fault)
	}
	return m, ""
}

func messageID(body *iso.Element) string { return ref(body, "GrpHdr/MsgId", "Assgnmt/Id") }

// ref is empty unless the text can be written again.
func ref(e *iso.Element, paths ...string) string {
	if text := e.Get(paths...); iso.Ref.Allows(text) {
		return text
	}
	return ""
}

func understand(kind string, body *iso.Element) (*Message, *iso.Fault) {
	all := forms()
	i := slices.IndexFunc(all, func(f form) bool { return strings.HasPrefix(kind, f.kind) })
	if i < 0 {
		return nil, iso.Faultf("unknown_message", "a gateway reads pacs.008, pacs.004, pacs.002, pacs.028 and camt.056, and not %.40q", kind)
	}
	f := all[i]
	m := &Message{take: f.take, body: body, tx: body.At(f.transaction)}
	switch {
	case !slices.Contains(f.versions, kind[len(f.kind):]):
		return nil, iso.Faultf("unknown_version", "a gateway reads %s%s, and not %.40q", f.kind, strings.Join(f.versions, " and ."), kind)
	case body.Name != f.body || messageID(body) == "":
		return nil, iso.Faultf("invalid", "the message must be a %s, with an ID of 1 to 35 characters", f.body)
	case m.tx == nil || cmp.Or(body.Get("GrpHdr/NbOfTxs"), "1") != "1":
		return nil, iso.Faultf("not_one_transaction", "the message must have exactly one %s", f.transaction)
	case f.uetr != "" && !iso.UETR.Allows(m.tx.Get(f.uetr)):
		return nil, iso.Faultf("no_uetr", "%s/%s must be a version 4 UUID in lower case", f.transaction, f.uetr)
	}
	tx := m.tx
	m.Refs = Refs{
		Kind: ref(tx, "OrgnlGrpInf/OrgnlMsgNmId"), MessageID: ref(tx, "OrgnlGrpInf/OrgnlMsgId"),
		InstrID: ref(tx, "OrgnlInstrId"), EndToEndID: ref(tx, "OrgnlEndToEndId"), TxID: ref(tx, "OrgnlTxId"),
	}
	if group := cmp.Or(body.At("OrgnlGrpInfAndSts"), body.At("OrgnlGrpInf")); m.MessageID == "" {
		m.Kind, m.MessageID = ref(group, "OrgnlMsgNmId"), ref(group, "OrgnlMsgId")
	}
	switch f.body {
	case "FIToFICstmrCdtTrf":
		m.inherit(body.At("GrpHdr").All("PmtTpInf"), body.All("SplmtryData"))
		m.Refs = Refs{Kind: kind, MessageID: messageID(body), InstrID: ref(tx, "PmtId/InstrId"), EndToEndID: ref(tx, "PmtId/EndToEndId"), TxID: ref(tx, "PmtId/TxId")}
	case "PmtRtr":
		m.inherit(body.At("OrgnlGrpInf").All("RtrRsnInf"), body.All("SplmtryData"))
		m.Kind, m.MessageID, m.TxID = kind, messageID(body), ref(tx, "RtrId")
		if m.TxID == "" && tx.All("RtrId") != nil || len(m.TxID) > maxReturnID { // It would be taken for another.
			return nil, iso.Faultf("invalid", "TxInf/RtrId must have 1 to 35 characters, in at most %d bytes", maxReturnID)
		}
	case "FIToFIPmtStsRpt":
		if verdictOf(tx.Get("TxSts")) == "" || m.TxID+m.MessageID == "" {
			return nil, iso.Faultf("invalid", "a hub's pacs.002 must have an OrgnlMsgId or OrgnlTxId, and the TxSts ACCP, ACSP, RJCT, RCVD, ACTC or PDNG")
		}
	}
	if uetr := tx.Get("PmtId/UETR", "OrgnlUETR"); iso.UETR.Allows(uetr) {
		m.UETR = uetr
	}
	return m, nil
}

// inherit gives the transaction what its message says of all of them, unless it says the same itself. So that is passed on too, or refused.
func (m *Message) inherit(groups ...[]*iso.Element) {
	for _, e := range slices.Concat(groups...) {
		same := func(own *iso.Element) bool { return iso.Document("", own) == iso.Document("", e) }
		if !slices.ContainsFunc(m.tx.All(e.Name), same) {
			m.tx.Children = append(m.tx.Children, e)
		}
	}
}

// maxReturnID leaves room in a key for the rest of a return's name.
const maxReturnID = 80

func (refs *Refs) isReturn() bool { return strings.HasPrefix(refs.Kind, "pacs.004") }

// name is that of the outgoing payment that they would be of.
func (refs *Refs) name() string {
	if refs.isReturn() {
		return refs.UETR + returnMark + refs.TxID
	}
	return refs.UETR
}

// Needs names the rows that a round must have to take it.
func (m *Message) Needs() Needs {
	n := Needs{Payments: []string{m.name(), incomingName(m.MessageID), incomingName(m.TxID)}}
	if m.isReturn() {
		n.Payments = append(n.Payments, incomingName(ref(m.tx, "OrgnlTxId")))
		n.Aliases = []string{returnsOf(m.UETR), credited(m.UETR)}
	}
	return n
}

// Take decides a message, and returns the answer if it has one. It decides nothing unless ok, and the hub must then send it again.
func (r *Round) Take(m *Message) (answer string, ok bool) {
	begins := m.body.Name == "FIToFICstmrCdtTrf" || m.body.Name == "PmtRtr"
	switch {
	case m.Answers():
	case !r.Current: // What the rows do not have may still have been paid.
		return "", false
	case r.Full && begins && r.Payments[m.name()] == nil:
		return "", false
	}
	return m.take(r, m), true
}

// offered is the incoming payment that a message names. Our message's ID is its TxId.
func (r *Round) offered(m *Message) *Payment {
	return cmp.Or(r.Payments[incomingName(m.MessageID)], r.Payments[incomingName(m.TxID)])
}

// enquire answers a pacs.028. What has not come must never be taken afterwards, since the hub will free its debtor's money.
func (r *Round) enquire(m *Message) string {
	p, in := r.Payments[m.name()], r.offered(m)
	named := m.MessageID != "" && m.MessageID != notProvided
	unsure := m.isReturn() && (m.TxID == "" || in != nil) // Its RtrId has been left out, or its original's TxId given.
	if m.isReturn() && named && (p == nil || m.TxID == "") {
		for _, other := range r.aliased(returnsOf(m.UETR)) {
			if m.MessageID == other.MessageID {
				p = other
			}
		}
	}
	// The hub may have used an incoming payment's IDs to return it, or to send it on.
	own := p != nil && named && p.MessageID == m.MessageID
	if in != nil && !own && (!named || m.MessageID == in.TxID) && (!m.isReturn() || in.Returns != "") {
		p = in
	}
	if p == nil && unsure { // No bar could stop it.
		return Refusal(messageID(m.body), iso.Faultf("no_return_id", "no return came in that message: give its RtrId as OrgnlTxId, or send it again"))
	}
	if p == nil {
		p = r.add(Payment{Name: m.name(), Refs: m.Refs})
		p.end(refuse("never_received", "the gateway has had no such payment, and will not take it now"))
	}
	return r.reportAs(m.Refs, p)
}

// Answers reports whether it is the hub's answer to a payment.
func (m *Message) Answers() bool { return m.body.Name == "FIToFIPmtStsRpt" }

// Refuses reports whether one of the gateway's own messages is an admi.002.
func Refuses(message string) bool {
	return strings.HasSuffix(message, "</admi.002.001.01></Document>\n")
}

// Asks reports whether one of the gateway's own messages calls for such an answer.
func Asks(message string) bool {
	return strings.HasSuffix(message, "</FIToFICstmrCdtTrf></Document>\n") || strings.HasSuffix(message, "</PmtRtr></Document>\n")
}
