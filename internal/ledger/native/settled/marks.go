package settled

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/relay/protocol"
)

// A block begins with a mark for each record: a few bytes of what a search may ask for. They have a checksum of their own,
// so a search passes over a block without reading the rest. Keys in the index would take several times the bytes. See journal/support.md.

// A mark's zero value is that of a record which no search wants.
type mark struct {
	has         uint64
	amount, fee protocol.Amount // It may be shown with the first, or with their sum.
	id          uint16
	ledger      byte // Of the other party,
	account     uint16
}

// These say what a mark has beside its amount. It is written as one number for both, and then the rest.
const (
	withID = 1 << iota
	withFee
	withLedger
	withAccount
	markBits = iota

	// unknown is that of a record which any search must be shown. No other has an account without a ledger.
	unknown = withAccount
)

func printOf(name []byte) uint16   { return uint16(xxhash.Sum64(name)) }
func printOfID(id [32]byte) uint16 { return binary.LittleEndian.Uint16(id[:]) }

// markOf must cover each way in which a wallet may show a record: as an order, as an incoming payment or as a transfer.
// The ID of its terms is worked out if it is zero.
func markOf(ledger string, payment protocol.PaymentID, e *protocol.Escrow) mark {
	const versions = 0x80 // A note that begins with less may be an order's.
	voided, conditional := e.State == protocol.Voided, e.Terms.Mode != protocol.Plain
	ordered := len(e.Note) > 0 && e.Note[0] < versions && (voided || conditional)
	last := len(e.Route.Letters) == 1 && e.Route.Origin != "" && !voided
	m := mark{amount: e.Amount, fee: e.Added().Fee}
	switch {
	case voided && !ordered:
		return mark{}
	case m.amount < 0 || m.amount > protocol.MaxAmount || m.fee < 0 || m.fee > protocol.MaxAmount, last && !conditional:
		return mark{has: unknown}
	}
	var order protocol.Gist
	if ordered && !order.Read(e.Note, voided) {
		return mark{has: unknown}
	}
	if ordered && (voided || string(order.Ledger) != ledger || string(order.Account) != e.Payee) {
		m.has, m.ledger, m.account = m.has|withLedger|withAccount, byte(printOf(order.Ledger)), printOf(order.Account)
	}
	if from, named := strings.CutSuffix(e.Route.Origin, "/wallet"); last && (!named || from != ledger || e.HasTrail()) {
		if !named || m.has&withLedger != 0 {
			return mark{has: unknown}
		}
		m.has, m.ledger = m.has|withLedger, byte(xxhash.Sum64String(from))
	}
	switch {
	case voided && (e.Total() != 0 || order.Most > protocol.MaxAmount):
		return mark{has: unknown}
	case voided && string(order.Ledger) == ledger: // What one to another ledger would have cost is not shown.
		m.amount, m.fee = order.Least, order.Most-order.Least
		fallthrough
	case voided:
		payment = order.Last
	case !ordered && !last:
		return m
	case payment == protocol.PaymentID{}:
		payment = e.Terms.ID()
	}
	m.has, m.id = m.has|withID, printOfID(payment)
	return m
}

func (m mark) appendTo(to []byte) []byte {
	if m.fee != 0 {
		m.has |= withFee
	}
	to = binary.AppendUvarint(to, uint64(m.amount)<<markBits|m.has)
	if m.has&withFee != 0 {
		to = binary.AppendUvarint(to, uint64(m.fee))
	}
	if m.has&withID != 0 {
		to = binary.LittleEndian.AppendUint16(to, m.id)
	}
	if m.has&withLedger != 0 {
		if to = append(to, m.ledger); m.has&withAccount != 0 {
			to = binary.LittleEndian.AppendUint16(to, m.account)
		}
	}
	return to
}

// read returns what follows the mark. If that is cut short, it is unknown.
func (m *mark) read(data []byte) (rest []byte) {
	head, size := binary.Uvarint(data)
	*m = mark{has: head & (1<<markBits - 1), amount: protocol.Amount(head >> markBits)}
	if size > 0 && m.has&withFee != 0 {
		data = data[size:]
		head, size = binary.Uvarint(data)
		m.fee = protocol.Amount(head)
	}
	fixed := [...]int{withID: 2, withLedger: 1, withID | withLedger: 3, withLedger | withAccount: 3, withID | withLedger | withAccount: 5}[m.has&^withFee]
	if size <= 0 || size+fixed > len(data) {
		*m = mark{has: unknown}
		return nil
	}
	data, rest = data[size:size+fixed], data[size+fixed:]
	if m.has&withID != 0 && fixed > 0 {
		m.id, data = binary.LittleEndian.Uint16(data), data[2:]
	}
	if len(data) > 0 {
		m.ledger = data[0]
	}
	if len(data) > 1 {
		m.account = binary.LittleEndian.Uint16(data[1:])
	}
	return rest
}

// The marks come after a version, a checksum and their length, and before a block of an earlier version.
const marksAt = 1 + 4 + 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sumOfMarks covers the block's number too, so that no other block's can pass for them.
func sumOfMarks(number uint64, marks []byte) uint32 {
	return crc32.Update(uint32(number), castagnoli, marks)
}

// withMarks returns a copy of a block's data, with those in front.
func withMarks(number uint64, marks, data []byte) []byte {
	head := binary.LittleEndian.AppendUint32([]byte{markedVersion}, sumOfMarks(number, marks))
	return bytes.Join([][]byte{binary.LittleEndian.AppendUint32(head, uint32(len(marks))), marks, data}, nil)
}

// endOfMarks is given the start of a block's data. It returns zero if that shows none.
func endOfMarks(data []byte) int {
	if len(data) < marksAt || data[0] != markedVersion {
		return 0
	}
	return marksAt + int(binary.LittleEndian.Uint32(data[marksAt-4:]))
}

// soundMarks returns those at the start of a block's data, unless they are not all there, or fail their checksum.
func soundMarks(number uint64, data []byte) (_ []byte, ok bool) {
	end := endOfMarks(data)
	if end == 0 || end > len(data) {
		return nil, false
	}
	return data[marksAt:end], sumOfMarks(number, data[marksAt:end]) == binary.LittleEndian.Uint32(data[1:])
}
