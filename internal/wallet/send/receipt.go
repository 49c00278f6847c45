package send

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"strconv"

	"example.com/relay/protocol"
)

// receipts writes what json.Marshal would, at a fifth of the cost. Most of a
// receipt is its committee, which is the same each time, and the hashes in its certificate.
type receipts struct {
	charter *protocol.Charter
	members []byte // The fields that come from that charter, after a comma.
	scratch []byte
}

// encode returns a receipt with the committee of a charter, if there is one, and its certificate. Every field can be encoded.
func (w *receipts) encode(r protocol.Receipt, charter *protocol.Charter, c *protocol.Certificate) json.RawMessage {
	head, _ := json.Marshal(&r)
	if charter == nil {
		return head
	}
	if charter != w.charter {
		r.Committee, r.Grants = &charter.Committee, charter.Grants
		whole, _ := json.Marshal(&r)
		w.charter, w.members = charter, whole[len(head)-1:len(whole)-1]
	}
	b := append(append(w.scratch[:0], head[:len(head)-1]...), w.members...)
	if c != nil {
		b = appendSeal(append(b, `,"certificate":{"seal":`...), &c.Seal)
		b = append(appendHashes(append(b, `,"path":`...), c.Path), '}')
	}
	w.scratch = append(b, '}')
	return bytes.Clone(w.scratch)
}

func appendSeal(b []byte, s *protocol.Seal) []byte {
	b = appendHex(append(b, `{"committee":`...), s.Committee[:])
	if s.Fast {
		b = append(b, `,"fast":true`...)
	}
	if s.Epoch != (protocol.Hash{}) {
		b = appendHex(append(b, `,"epoch":`...), s.Epoch[:])
	}
	if s.Height != 0 {
		b = strconv.AppendUint(append(b, `,"height":`...), s.Height, 10)
	}
	b = appendList(append(b, `,"votes":`...), s.Votes, func(b []byte, v *protocol.Vote) []byte {
		b = strconv.AppendInt(append(b, `{"member":`...), int64(v.Member), 10)
		if len(v.Path) > 0 {
			b = appendHashes(append(b, `,"path":`...), v.Path)
		}
		return append(appendHex(append(b, `,"signature":`...), v.Signature[:]), '}')
	})
	return append(b, '}')
}

func appendHashes(b []byte, hashes []protocol.Hash) []byte {
	return appendList(b, hashes, func(b []byte, h *protocol.Hash) []byte { return appendHex(b, h[:]) })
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

func appendHex(b, data []byte) []byte { return append(hex.AppendEncode(append(b, '"'), data), '"') }
