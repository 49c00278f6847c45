package flat

import (
	"encoding/binary"
	"slices"

	"example.com/relay/protocol"
)

// A wallet's record of an incoming payment has the key of that payment's origin from keyAt on, and a ledger has few origins.
// Any other 32 bytes in that place come back just as well.
const keyAt = 2 + len(protocol.EscrowID{})

// onlyRecords reports whether a Receive has nothing but records that fit their form.
func onlyRecords(m *protocol.Receive) bool {
	odd := func(v protocol.Void) bool { return v.Time != 0 || v.Attempt != 0 || len(v.Note) < keyAt+wordSize }
	return len(m.Records) > 0 && len(m.Offers) == 0 && !slices.ContainsFunc(m.Records, odd)
}

// records writes how many there are. Each is its payer, its key, what its deadline adds to the last, and its note, with a word for that origin's key.
func (w *Writer) records(records []protocol.Void) {
	w.uint(uint64(len(records)))
	for i := range records {
		v := &records[i]
		to := append(append(binary.AppendUvarint(w.commands, uint64(len(v.Payer))), v.Payer...), v.Key[:]...)
		to, w.deadline = binary.AppendVarint(to, int64(v.Deadline-w.deadline)), v.Deadline
		rest := v.Note[keyAt+wordSize:]
		w.commands = append(binary.AppendUvarint(append(to, v.Note[:keyAt]...), uint64(len(rest))), rest...)
		w.word((*word)(v.Note[keyAt:]))
	}
}

func (r *Reader) readRecords() *protocol.Receive {
	m := &r.receive
	clear(m.Records)
	m.Records = m.Records[:0]
	for n := r.count(); n > 0 && !r.bad; n-- {
		v := protocol.Void{Slot: protocol.Slot{Payer: string(r.bytes(r.uint())), Key: protocol.Hash(r.take(wordSize))}}
		r.deadline = r.instant(r.deadline)
		head, rest := r.take(keyAt), r.bytes(r.uint())
		var key word
		r.word(&key)
		v.Deadline, v.Note = r.deadline, append(append(append(r.room(keyAt+wordSize+len(rest)), head...), key[:]...), rest...)
		m.Records = append(m.Records, v)
	}
	return m
}
