// Package receipt writes receipts as json.Marshal would, at a tenth of the cost, and off the wallet's deciding thread.
package receipt

import (
	"encoding/json"
	"strconv"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/text/jsonout"
	"example.com/relay/protocol"
)

// A Draft has the parts of a receipt. It must not be changed, and any goroutine may then write it.
type Draft struct {
	Terms       protocol.Terms
	Details     protocol.Details
	Acceptance  *protocol.Proof
	Grant       protocol.Grant
	Committee   Committee // Nil in universal mode.
	Certificate *protocol.Certificate
}

// A Committee is the text of the fields that come from a charter. They are most of a receipt.
type Committee []byte

// Committees has the text of each charter that is in use.
type Committees struct {
	texts flow.Recent[*protocol.Charter, Committee]
}

// Of returns nil if there is no charter.
func (c *Committees) Of(charter *protocol.Charter) Committee {
	text := c.texts.Get(charter)
	if text == nil && charter != nil {
		members, _ := json.Marshal(&charter.Committee) // Every field can be encoded.
		text = append([]byte(`,"committee":`), members...)
		if grants, _ := json.Marshal(charter.Grants); len(charter.Grants) > 0 {
			text = append(append(text, `,"grants":`...), grants...)
		}
		c.texts.Size = 256
		c.texts.Put(charter, text)
	}
	return text
}

// JSON returns the receipt.
func (d *Draft) JSON() json.RawMessage {
	const usual = 2 << 10
	return d.AppendJSON(make([]byte, 0, usual+2*len(d.Committee)))
}

// AppendJSON adds it to b.
func (d *Draft) AppendJSON(b []byte) []byte {
	b = appendTerms(append(b, `{"terms":`...), &d.Terms)
	b = appendDetails(append(b, `,"details":`...), &d.Details)
	b = append(b, `,"acceptance":{`...)
	if len(d.Acceptance.Path) > 0 {
		b = append(appendHashes(append(b, `"path":`...), d.Acceptance.Path), ',')
	}
	b = jsonout.Hex(b, `"signature":`, d.Acceptance.Signature[:])
	b = append(appendGrant(append(b, `},"grant":`...), &d.Grant), d.Committee...)
	if c := d.Certificate; c != nil && d.Committee != nil {
		b = appendSeal(append(b, `,"certificate":{"seal":`...), &c.Seal)
		b = append(appendHashes(append(b, `,"path":`...), c.Path), '}')
	}
	return append(b, '}')
}

func appendTerms(b []byte, t *protocol.Terms) []byte {
	b = jsonout.String(b, `{"mode":`, t.Mode.String())
	b = jsonout.SomeHash(b, `,"committee":`, protocol.Hash(t.Committee))
	b = jsonout.Int(b, `,"deadline":`, t.Deadline)
	b = appendKey(append(b, `,"receiver":`...), &t.Receiver)
	b = jsonout.Hex(b, `,"details":`, t.Details[:])
	b = jsonout.SomeHash(jsonout.SomeHash(b, `,"parties":`, t.Parties), `,"consents":`, t.Consents)
	if t.Prompt {
		b = append(b, `,"prompt":true`...)
	}
	return append(b, '}')
}

func appendDetails(b []byte, d *protocol.Details) []byte {
	b = jsonout.String(b, `{"sender":`, d.Sender.String())
	b = jsonout.String(b, `,"receiver":`, d.Receiver.String())
	b = jsonout.Int(b, `,"amount":`, d.Amount)
	if d.Memo != "" {
		b = jsonout.String(b, `,"memo":`, d.Memo)
	}
	b = jsonout.Hex(b, `,"nonce":`, d.Nonce[:])
	return append(jsonout.SomeHash(b, `,"returns":`, protocol.Hash(d.Returns)), '}')
}

func appendGrant(b []byte, g *protocol.Grant) []byte {
	b = jsonout.Hex(b, `{"identity":`, g.Identity[:])
	b = jsonout.String(b, `,"name":`, g.Name)
	use, _ := g.Use.MarshalText() // It never fails.
	b = jsonout.String(b, `,"use":`, string(use))
	b = appendKey(append(b, `,"key":`...), &g.Key)
	if g.From != 0 {
		b = jsonout.Int(b, `,"from":`, g.From)
	}
	if g.Until != 0 {
		b = jsonout.Int(b, `,"until":`, g.Until)
	}
	return append(jsonout.Hex(b, `,"signature":`, g.Signature[:]), '}')
}

func appendKey(b []byte, k *protocol.Key) []byte {
	if k.Kind == protocol.Ed25519 {
		return jsonout.Hex(b, "", k.Value[:])
	}
	return jsonout.String(b, "", k.String())
}

func appendSeal(b []byte, s *protocol.Seal) []byte {
	b = jsonout.Hex(b, `{"committee":`, s.Committee[:])
	if s.Fast {
		b = append(b, `,"fast":true`...)
	}
	b = jsonout.SomeHash(b, `,"epoch":`, s.Epoch)
	if s.Height != 0 {
		b = strconv.AppendUint(append(b, `,"height":`...), s.Height, 10)
	}
	b = appendList(append(b, `,"votes":`...), s.Votes, func(b []byte, v *protocol.Vote) []byte {
		b = jsonout.Int(b, `{"member":`, v.Member)
		if len(v.Path) > 0 {
			b = appendHashes(append(b, `,"path":`...), v.Path)
		}
		return append(jsonout.Hex(b, `,"signature":`, v.Signature[:]), '}')
	})
	return append(b, '}')
}

func appendHashes(b []byte, hashes []protocol.Hash) []byte {
	return appendList(b, hashes, func(b []byte, h *protocol.Hash) []byte { return jsonout.Hex(b, "", h[:]) })
}

func appendList[T any](b []byte, items []T, item func([]byte, *T) []byte) []byte {
	if items == nil {
		return append(b, "null"...)
	}
	b = append(b, '[')
	for i := range items {
		if i > 0 {
			b = append(b, ',')
		}
		b = item(b, &items[i])
	}
	return append(b, ']')
}
