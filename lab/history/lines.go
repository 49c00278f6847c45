package history

import (
	"encoding/json"

	"example.com/relay/client"
	out "example.com/relay/internal/text/jsonout"
	"example.com/relay/protocol"
)

// AppendLine encodes a line as encoding/json would. The kinds that every payment has are spelled out.
func AppendLine[T any](text []byte, line *T) ([]byte, error) {
	switch l := any(line).(type) {
	case *Shown:
		return append(l.Change.append(out.Int(text, `{"at":`, l.At), ","), "}\n"...), nil
	case *Escrow:
		if l.Terms.Receiver.Kind == protocol.Ed25519 {
			return l.append(text), nil
		}
	case *Exchange:
		if l.Quote == nil && l.Error == nil && l.Event == nil && (l.Order == nil || plain(l.Order)) {
			return l.append(text), nil
		}
	}
	encoded, err := json.Marshal(new(*line)) // A copy, so that the line stays on its caller's stack.
	return append(append(text, encoded...), '\n'), err
}

func (c *Change) append(text []byte, before string) []byte {
	text = out.Uint(append(text, before...), `"cursor":`, c.Cursor)
	text = out.Hex(text, `,"id":`, c.ID[:])
	text = out.String(text, `,"state":`, c.State.String())
	text = out.SomeString(text, `,"payee":`, c.Payee)
	text = out.SomeInt(text, `,"amount":`, c.Amount)
	text = out.SomeHash(text, `,"payment":`, c.Payment)
	return out.SomeInt(text, `,"expiry":`, c.Expiry)
}

func (e *Escrow) append(text []byte) []byte {
	text = out.String(e.Change.append(text, "{"), `,"payer":`, e.Payer)
	text = out.Hex(text, `,"key":`, e.Key[:])
	text = out.SomeInt(text, `,"time":`, e.Time)
	text = out.Int(text, `,"attempt":`, e.Attempt)
	if t := &e.Terms; *t != (protocol.Terms{}) {
		text = out.String(text, `,"terms":{"mode":`, t.Mode.String())
		text = out.SomeHash(text, `,"committee":`, t.Committee)
		text = out.Int(text, `,"deadline":`, t.Deadline)
		text = out.Hex(text, `,"receiver":`, t.Receiver.Value[:])
		text = out.Hex(text, `,"details":`, t.Details[:])
		text = out.SomeHash(text, `,"parties":`, t.Parties)
		if text = out.SomeHash(text, `,"consents":`, t.Consents); t.Prompt {
			text = append(text, `,"prompt":true`...)
		}
		text = append(text, '}')
	}
	text = out.SomeInt(text, `,"prepared_at":`, e.PreparedAt)
	text = out.SomeInt(text, `,"settled_at":`, e.SettledAt)
	if a := e.Acceptance; a != nil {
		if text = out.SomeHashes(append(text, `,"acceptance":{`...), `"path":`, a.Path); len(a.Path) > 0 {
			text = append(text, ',')
		}
		text = append(out.Hex(text, `"signature":`, a.Signature[:]), '}')
	}
	text = out.SomeInt(text, `,"seal":`, e.Seal)
	return append(out.SomeHashes(text, `,"path":`, e.Path), "}\n"...)
}

func (x *Exchange) append(text []byte) []byte {
	text = out.Int(text, `{"at":`, x.At)
	text = out.String(text, `,"kind":`, x.Kind)
	text = out.Int(text, `,"row":`, x.Row)
	if x.Order != nil {
		text = AppendOrder(append(text, `,"order":`...), x.Order)
	}
	return append(out.SomeString(text, `,"offer":`, x.Offer), "}\n"...)
}

// plain reports whether an order has no urgency, and none of a remittance's options.
func plain(o *client.Order) bool {
	return o.Urgency == nil && o.Send|o.MinAmount|o.FirmMS == 0 && len(o.Quote)+len(o.Returns)+len(o.ReceiverName)+len(o.Parties) == 0
}

// AppendOrder encodes an order that is plain.
func AppendOrder(text []byte, o *client.Order) []byte {
	if text = out.SomeString(append(text, '{'), `"key":`, o.Key); o.Key != "" {
		text = append(text, ',')
	}
	text = out.String(text, `"sender":`, o.Sender)
	text = out.String(text, `,"receiver":`, o.Receiver)
	text = out.SomeInt(text, `,"amount":`, o.Amount)
	text = out.SomeInt(text, `,"max_cost":`, o.MaxCost)
	text = out.SomeString(text, `,"mode":`, o.Mode)
	text = out.SomeTime(text, `,"deadline":`, o.Deadline)
	text = out.SomeString(text, `,"memo":`, o.Memo)
	return append(out.SomeInt(text, `,"max_lock_ms":`, o.MaxLockMS), '}')
}
