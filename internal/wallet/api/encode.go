package api

import (
	"encoding/json"
	"maps"
	"slices"

	"example.com/relay/client"
	out "example.com/relay/internal/text/jsonout"
)

// appendEvent writes an event as encoding/json would.
func appendEvent(text []byte, e news) []byte {
	text = out.SomeString(out.Uint(text, `{"cursor":`, e.Cursor), `,"ticket":`, e.Ticket)
	if e.ticket != nil {
		text = append(append(append(text, `,"ticket":"`...), e.Payment.ID...), '.')
		text = append(e.ticket.Append(text), '"')
	}
	text = appendPayment(append(text, `,"payment":`...), &e.Payment)
	if e.receipt != nil { // It is the payment's last field.
		text = append(e.receipt.AppendJSON(append(text[:len(text)-1], `,"receipt":`...)), '}')
	}
	return append(text, '}')
}

func appendPayment(text []byte, p *client.Payment) []byte {
	if text = out.SomeString(append(text, '{'), `"id":`, p.ID); p.ID != "" {
		text = append(text, ',')
	}
	if p.Incoming {
		text = append(text, `"incoming":true,`...)
	}
	text = out.String(text, `"state":`, p.State)
	text = out.String(text, `,"sender":`, p.Sender)
	text = out.String(text, `,"receiver":`, p.Receiver)
	text = out.Int(text, `,"amount":`, p.Amount)
	text = out.SomeString(text, `,"mode":`, p.Mode)
	text = out.SomeTime(text, `,"deadline":`, p.Deadline)
	text = out.SomeString(text, `,"memo":`, p.Memo)
	text = out.SomeTime(text, `,"updated":`, p.Updated)
	text = out.SomeString(text, `,"returns":`, p.Returns)
	text = out.SomeString(text, `,"earlier_id":`, p.EarlierID)
	text = out.SomeString(text, `,"key":`, p.Key)
	text = out.SomeInt(text, `,"cost":`, p.Cost)
	text = out.SomeInt(text, `,"fee":`, p.Fee)
	text = out.SomeInt(text, `,"attempt":`, p.Attempt)
	before := `,"hops":[{"ledger":`
	for i := range p.Hops {
		h := &p.Hops[i]
		text, before = out.String(text, before, h.Ledger), `,{"ledger":`
		text = out.String(text, `,"payee":`, h.Payee)
		text = out.Int(text, `,"amount":`, h.Amount)
		text = out.SomeTime(text, `,"expiry":`, h.Expiry)
		text = out.SomeString(text, `,"state":`, h.State)
		text = out.SomeTime(text, `,"prepared_at":`, h.PreparedAt)
		text = append(out.SomeTime(text, `,"settled_at":`, h.SettledAt), '}')
	}
	if len(p.Hops) > 0 {
		text = append(text, ']')
	}
	if p.Failure != nil {
		text = appendError(append(text, `,"failure":`...), p.Failure)
	}
	if len(p.Receipt) > 0 {
		text = append(append(text, `,"receipt":`...), p.Receipt...)
	}
	if p.Timeline != nil {
		timeline, _ := json.Marshal(p.Timeline) // Its times are the wallet's own.
		text = append(append(text, `,"timeline":`...), timeline...)
	}
	return append(text, '}')
}

func appendError(text []byte, e *client.Error) []byte {
	text = out.String(out.String(text, `{"code":`, e.Code), `,"message":`, e.Message)
	return append(out.SomeInt(out.SomeString(out.SomeString(text, `,"by":`, e.By), `,"reason":`, e.Reason), `,"retry_after_ms":`, e.RetryAfterMS), '}')
}

// appendResult writes a batch's. In overload most orders have the same refusal, which is spelled only once.
func appendResult(text []byte, r *client.BatchResult) []byte {
	if len(r.Orders)+len(r.Accept)+len(r.Decline) == 0 {
		return append(text, "{}"...)
	}
	var last *client.Error
	var spelled []byte
	start := len(text)
	list := func(name string, refused map[int]*client.Error) {
		before := name
		for _, place := range slices.Sorted(maps.Keys(refused)) {
			if refused[place] != last {
				last, spelled = refused[place], appendError(spelled[:0], refused[place])
			}
			text, before = append(append(out.Int(text, before, place), `":`...), spelled...), `,"`
		}
		if len(refused) > 0 {
			text = append(text, '}')
		}
	}
	list(`,"orders":{"`, r.Orders)
	list(`,"accept":{"`, r.Accept)
	list(`,"decline":{"`, r.Decline)
	text[start] = '{'
	return append(text, '}')
}
