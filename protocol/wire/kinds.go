package wire

import (
	"fmt"
	"reflect"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxDepth stops a message that nests messages without end from using up the stack.
const maxDepth = 4

var (
	kinds  = map[reflect.Type]uint64{}
	makers []func() Value // By number.
)

// Register gives a message type its number in the Envelope, for good. Call it from init.
func Register[T any, P Pointer[T]](kind uint64) {
	makers = append(makers, make([]func() Value, max(int(kind)+1-len(makers), 0))...)
	if kind == 0 || makers[kind] != nil {
		panic(fmt.Sprintf("wire: kind %d is taken", kind))
	}
	kinds[unplanned[P]()] = kind
	makers[kind] = func() Value { return P(new(T)) }
}

func registered(kind uint64) bool { return kind < uint64(len(makers)) && makers[kind] != nil }

// Registered returns a new message of each type, by its number.
func Registered() map[uint64]Value {
	all := map[uint64]Value{}
	for kind, maker := range makers {
		if maker != nil {
			all[uint64(kind)] = maker()
		}
	}
	return all
}

// Unrecognized stands for a message whose number is not registered.
type Unrecognized struct{ Number uint64 }

func (*Unrecognized) Code(*Coder) {}

// AppendMessage adds an Envelope to buf. That is a protobuf message with one oneof, so it has at most one record.
func AppendMessage(buf []byte, m Value) []byte {
	if m == nil {
		return buf
	}
	kind, _, p := unpack(m)
	return appendNested(buf, kind, planOf(m), p, true)
}

// EncodeMessage returns an Envelope.
func EncodeMessage(m Value) []byte { return AppendMessage(make([]byte, 0, 128), m) }

// DecodeMessage returns the message in an Envelope that another party sent.
func DecodeMessage(data []byte) (Value, error) {
	v, _, err := decodeEnvelope(data, uncharged(data))
	return v, err
}

// DecodeCounting is DecodeMessage for a reader that charges the sender, and so can allow it more. It returns the number
// of items in the message's lists, and more if the message asked for far more memory or time than its length suggests.
func DecodeCounting(data []byte) (v Value, items int, err error) {
	return decodeEnvelope(data, charged(data))
}

func decodeEnvelope(data []byte, start budget) (v Value, items int, err error) {
	r := lendReader(nil, start)
	r.envelope(data, &v)
	left, err := r.finish()
	if err != nil || v == nil {
		return nil, 0, ErrMalformed
	}
	return v, start.items - left.items + max(0, start.work-left.work-2*len(data))/itemSize, nil
}

// Message adapts a field that holds any registered type, or nil, to Fields. In
// protobuf it is an Envelope. Otherwise it is the type's number, or 0, and then the value.
func Message(v *Value) Value { return messageIn{v} }

type messageIn struct{ v *Value }

func (m messageIn) Code(c *Coder) { c.Fields(m) }
func (m messageIn) target() any   { return m.v }
func (messageIn) field() field    { return field{shape: message} }

// unpack returns a message's number and fields, which are zero for nil.
func unpack(m Value) (kind uint64, _ []field, _ unsafe.Pointer) {
	switch m := m.(type) {
	case nil:
		return 0, nil, nil
	case *Unrecognized:
		return m.Number, nil, nil
	}
	p := planOf(m)
	if p.kind == 0 {
		panic("wire: " + p.of.String() + " is not registered")
	}
	return p.kind, p.fields, pointerIn(m)
}

func (r *reader) envelope(data []byte, v *Value) {
	if len(data) == 0 {
		return
	}
	if tag, n, end := r.split(data); r.require(!r.bad && end == len(data) && typeOf(tag) == protowire.BytesType) {
		fields, p := r.enter(tag>>3, v)
		r.records(data[end-int(n):], fields, p)
		r.depth--
	}
}

// enter goes one level deeper, and makes an empty message to read into.
func (r *reader) enter(kind uint64, v *Value) ([]field, unsafe.Pointer) {
	r.depth++
	if registered(kind) {
		*v = makers[kind]()
	} else {
		*v = &Unrecognized{kind}
	}
	p := planOf(*v)
	r.require(r.depth <= maxDepth)
	r.spend(0, int(p.size))
	return p.fields, pointerIn(*v)
}
