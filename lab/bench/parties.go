package bench

import (
	"encoding/base64"
	"math/rand/v2"

	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

const partiesOpening, partiesClosing = `{"originator":"`, `"}`

// The limits of Options.Parties.
const minParties, maxParties = len(partiesOpening + partiesClosing), protocol.MaxParties

// appendOrder encodes a row's order, with party data if the run has that. The history is spared it.
func (c *customers) appendOrder(text []byte, it *item) []byte {
	if text = history.AppendOrder(text, it.Order); c.parties == 0 {
		return text
	}
	text = append(text[:len(text)-1], `,"parties":`...)
	return append(appendParties(text, it.Row, c.parties), '}')
}

// appendParties adds a JSON object of some size, which is the same for each repeat of a row, and cannot be compressed or shared with another's.
func appendParties(text []byte, row, size int) []byte {
	text = append(text, partiesOpening...)
	random, end := rand.NewPCG(uint64(row), 0), len(text)+size-minParties
	for len(text) < end {
		n := random.Uint64()
		text = base64.RawURLEncoding.AppendEncode(text, []byte{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24), byte(n >> 32), byte(n >> 40)})
	}
	return append(text[:end], partiesClosing...)
}
