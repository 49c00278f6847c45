package clearing

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"example.com/relay/client"
	"example.com/relay/internal/gateway/iso"
)

// This file writes a gateway's answers.

// digest fits where an ID does.
func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}

func (r *Round) header(id string) *iso.Element {
	return iso.New("GrpHdr", iso.Text("MsgId", id), iso.Text("CreDtTm", iso.Time(r.Now)))
}

// headed gives a message an ID that no other has.
func (r *Round) headed(kind, body string, content *iso.Element) string {
	return iso.Document(kind, iso.New(body, r.header(r.idFor(content)), content))
}

func (r *Round) idFor(content *iso.Element) string {
	return digest(iso.Document(iso.Time(r.Now), content))
}

func (r *Round) bank(name string) *iso.Element {
	return iso.Text(name+"/FinInstnId/BICFI", r.Settings.BIC)
}

func (b *Book) money(name string, amount int64) *iso.Element {
	return &iso.Element{Name: name, Text: client.Decimal(amount, b.Ledger.Scale), Currency: b.Ledger.Asset}
}

// maxAccount is the longest name that an account's ID can have.
const maxAccount = 34

func account(element, name string) *iso.Element {
	switch {
	case iso.IsIBAN(name):
		return iso.Text(element+"/Id/IBAN", name)
	case name == "" || len(name) > maxAccount:
		return iso.New(element, iso.Text("Id/Othr/Id", notProvided), iso.Text("Prxy/Id", name))
	}
	return iso.Text(element+"/Id/Othr/Id", name)
}

// original names a transaction, in the order that every message has for that.
func (refs *Refs) original() []*iso.Element {
	return []*iso.Element{
		iso.New("OrgnlGrpInf", iso.Text("OrgnlMsgId", cmp.Or(refs.MessageID, notProvided)), iso.Text("OrgnlMsgNmId", cmp.Or(refs.Kind, transferKind))),
		iso.Text("OrgnlInstrId", refs.InstrID), iso.Text("OrgnlEndToEndId", refs.EndToEndID), iso.Text("OrgnlTxId", refs.TxID), iso.Text("OrgnlUETR", refs.UETR),
	}
}

func because(element, code, words string) *iso.Element {
	return iso.New(element, append([]*iso.Element{iso.Text("Rsn/Cd", code)}, iso.Lines("AddtlInf", fmt.Sprintf("%.420s", words), 105)...)...)
}

func (r *Round) report(p *Payment) string { return r.reportAs(p.Refs, p) }

// reportAs is a pacs.002 that calls a payment what the hub has just called it.
func (r *Round) reportAs(refs Refs, p *Payment) string {
	status := p.Status
	if status == Accepted {
		status = Pending // That was the hub's own word.
	}
	parts := append(refs.original(), iso.Text("TxSts", string(status)), because("StsRsnInf", p.Reason, p.Words))
	if status == Settled {
		parts = append(parts, iso.Text("AcctSvcrRef", fmt.Sprintf("%.32s", p.ID)))
	}
	return r.headed(reportKind, "FIToFIPmtStsRpt", iso.New("TxInfAndSts", parts...))
}

// refuseRecall answers a camt.056 with a camt.029.
func (r *Round) refuseRecall(m *Message) string {
	tx := iso.New("CxlDtls/TxInfAndSts", append(m.original(), iso.Text("TxCxlSts", "RJCR"),
		because("CxlStsRsnInf", "LEGL", "a payment cannot be called off, and is final once it is settled: ask the creditor's bank to return it"))...)
	gateway := iso.Text("Assgnr/Agt/FinInstnId/Othr/Id", fmt.Sprintf("%.35s", r.Book.Ledger.ID))
	return iso.Document("camt.029.001.09", iso.New("RsltnOfInvstgtn",
		iso.New("Assgnmt", iso.Text("Id", r.idFor(tx)), gateway, r.bank("Assgne/Agt"), iso.Text("CreDtTm", iso.Time(r.Now))),
		iso.New("RslvdCase", iso.Text("Id", cmp.Or(ref(m.tx, "Case/Id"), ref(m.body, "Case/Id"), messageID(m.body))), r.bank("Cretr/Agt")),
		iso.Text("Sts/Conf", "RJCR"), tx))
}

// Refusal is the admi.002 that refuses a message, whose ID may be unknown.
func Refusal(id string, fault *iso.Fault) string {
	const kind = "admi.002.001.01"
	return iso.Document(kind, iso.New(kind, iso.Text("RltdRef/Ref", cmp.Or(id, notProvided)),
		iso.New("Rsn", iso.Text("RjctgPtyRsn", fault.Code), iso.Text("RsnDesc", fmt.Sprintf("%.350s", fault.Words)))))
}
