package main

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// A payment is a line in the bank's books. Its money moves when its status is ACSC, and only then.
type payment struct {
	ID       string `json:"id"` // The UETR of an outgoing one, and the TxId of an incoming one.
	UETR     string `json:"uetr"`
	Incoming bool   `json:"incoming,omitempty"`
	Account  string `json:"account"`
	Amount   string `json:"amount"`
	From     string `json:"from,omitempty"`
	Memo     string `json:"memo,omitempty"`
	Status   string `json:"status"` // PDNG while the money is held, or awaited. Then ACSC or RJCT.
	Reason   string `json:"reason,omitempty"`

	ended chan struct{}
}

type hub struct {
	bic, currency, gateway string
	closed                 []string
	client                 *http.Client

	mu       sync.Mutex
	journal  *os.File
	payments map[string]*payment
}

// save comes before any answer. A real hub would commit to its database here.
func (h *hub) save(p *payment) {
	must(h.journal.Write(append(must(json.Marshal(p)), '\n')))
	h.payments[p.ID] = p
}

func (h *hub) recover(journal *os.File) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.journal = journal
	for lines := bufio.NewScanner(journal); lines.Scan(); {
		if p := new(payment); json.Unmarshal(lines.Bytes(), p) == nil {
			h.payments[p.ID] = p
		}
	}
	for _, p := range h.payments {
		if p.Status == "PDNG" {
			h.await(p)
		}
	}
}

// await asks after a payment until it has ended. A hub never ends one by its own clock.
func (h *hub) await(p *payment) {
	p.ended = make(chan struct{})
	go func() {
		for {
			select {
			case <-p.ended:
				return
			case <-time.After(10 * time.Second):
				h.send(fmt.Sprintf(statusRequest, rand.Text(), now(), messageID(p.ID), p.UETR))
			}
		}
	}()
}

// pay holds a customer's money, orders the payment, and answers when that has ended.
func (h *hub) pay(w http.ResponseWriter, r *http.Request) {
	random := make([]byte, 16)
	rand.Read(random)
	random[6], random[8] = random[6]&0x0f|0x40, random[8]&0x3f|0x80
	uetr := fmt.Sprintf("%x-%x-%x-%x-%x", random[:4], random[4:6], random[6:8], random[8:10], random[10:])
	p := &payment{ID: uetr, UETR: uetr, Account: r.FormValue("debtor"), Amount: r.FormValue("amount"), Memo: r.FormValue("memo"), Status: "PDNG"}
	h.mu.Lock()
	h.save(p)
	h.await(p)
	h.mu.Unlock()

	field := func(name string) string {
		var text strings.Builder
		xml.EscapeText(&text, []byte(cmp.Or(r.FormValue(name), "NOTPROVIDED")))
		return text.String()
	}
	order := fmt.Sprintf(transfer, messageID(uetr), now(), uetr, h.currency, field("amount"),
		field("name"), accountID(field("debtor")), h.bic, field("bic"), field("creditor_name"), accountID(field("creditor")), field("memo"))
	for !h.send(order) { // The very same message may be sent any number of times.
		time.Sleep(200 * time.Millisecond)
	}
	<-p.ended
	h.mu.Lock()
	defer h.mu.Unlock()
	json.NewEncoder(w).Encode(p)
}

func accountID(name string) string {
	if name[0] >= 'A' {
		return "<IBAN>" + name + "</IBAN>"
	}
	return "<Othr><Id>" + name + "</Id></Othr>"
}

func (h *hub) send(text string) (answered bool) {
	response, err := h.client.Post(h.gateway+"/messages", "application/xml", strings.NewReader(text))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = h.take(response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

// ServeHTTP takes the gateway's messages. Any may come more than once.
func (h *hub) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if answer, err := h.take(r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else {
		io.WriteString(w, answer)
	}
}

func (h *hub) take(text io.Reader) (answer string, _ error) {
	var m message
	if err := xml.NewDecoder(text).Decode(&m); err != nil {
		return "", err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case m.Transfer != nil:
		t := m.Transfer
		return h.offer("pacs.008.001.08", &payment{ID: t.TxID, UETR: t.UETR, Account: t.Creditor.name(), Amount: t.Amount, From: t.From, Memo: strings.Join(t.Memo, " ")}), nil
	case m.Return != nil:
		r := m.Return
		return h.offer("pacs.004.001.10", &payment{ID: r.ID, UETR: r.UETR, Account: r.Debtor.name(), Amount: r.Amount, Memo: "returned"}), nil
	case m.Status != nil:
		s := m.Status
		p := h.payments[s.MessageID]
		if s.MessageID == "NOTPROVIDED" || s.MessageID == messageID(s.UETR) { // It is about one of ours, and not an incoming one with that UETR.
			p = h.payments[s.UETR]
		}
		if p != nil && p.Status == "PDNG" && s.Status != "PDNG" {
			h.end(p, s.Status, s.Reason)
		}
	case m.Entry != nil: // The money has moved, whatever was said before.
		e := m.Entry
		p := &payment{ID: e.TxID, UETR: e.UETR, Incoming: true, Account: e.Creditor.name(), Amount: e.Amount}
		if e.Side == "DBIT" {
			p.ID, p.Incoming, p.Account = cmp.Or(e.UETR, e.Ref), false, e.Debtor.name()
		}
		h.end(cmp.Or(h.payments[p.ID], p), "ACSC", "")
	}
	return "", nil
}

// offer decides an incoming payment once, and then repeats its answer.
func (h *hub) offer(kind string, p *payment) string {
	if p.Incoming = true; h.payments[p.ID] != nil {
		p = h.payments[p.ID]
	} else if p.Status = "PDNG"; p.Account == "" || slices.Contains(h.closed, p.Account) {
		h.end(p, "RJCT", "AC04")
	} else {
		h.save(p)
		h.await(p)
	}
	if p.Status == "RJCT" {
		return fmt.Sprintf(statusReport, rand.Text(), now(), p.ID, kind, "RJCT</TxSts><StsRsnInf><Rsn><Cd>"+p.Reason+"</Cd></Rsn></StsRsnInf>")
	}
	return fmt.Sprintf(statusReport, rand.Text(), now(), p.ID, kind, "ACCP</TxSts>")
}

func (h *hub) end(p *payment, status, reason string) {
	if p.Status == "PDNG" && p.ended != nil {
		close(p.ended)
	}
	p.Status, p.Reason = status, reason
	h.save(p)
}

func messageID(id string) string { return strings.ReplaceAll(id, "-", "") }

func now() string { return time.Now().UTC().Format("2006-01-02T15:04:05.000Z") }
