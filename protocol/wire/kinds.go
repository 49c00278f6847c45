package wire

import (
	"fmt"
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxDepth stops a message that nests messages without end from using up the stack.
const maxDepth = 4

var (
	kinds = map[reflect.Type]uint64{}
	types = map[uint64]reflect.Type{}
)

// Register gives a message type its number in the Envelope, for good. Call it from init.
func Register[T any, P Pointer[T]](kind uint64) {
	if kind == 0 || types[kind] != nil {
		panic(fmt.Sprintf("wire: kind %d is taken", kind))
	}
	kinds[reflect.TypeFor[P]()] = kind
	types[kind] = reflect.TypeFor[T]()
}

// Registered returns a new message of each type, by its number.
func Registered() map[uint64]Value {
	all := map[uint64]Value{}
	for kind, t := range types {
		all[kind] = reflect.New(t).Interface().(Value)
	}
	return all
}

// Unrecognized stands for a message whose number is not registered.
type Unrecognized struct{ Number uint64 }

func (*Unrecognized) Code(*Coder) {}

// AppendMessage adds an Envelope to buf.
func AppendMessage(buf []byte, m Value) []byte {
	c := lend(Coder{buf: buf, encoding: protobuf})
	c.envelop(m)
	return c.finish()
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
	items, err = unmarshal(data, envelope{&v}, start)
	if err != nil || v == nil {
		return nil, 0, ErrMalformed
	}
	return v, items, nil
}

// Message adapts a field that holds any registered type, or nil, to Fields. In
// protobuf it is an Envelope. Otherwise it is the type's number, or 0, and then the value.
func Message(v *Value) Value { return message{v} }

type message struct{ v *Value }

func (m message) Code(c *Coder) {
	switch {
	case c.lists(m.v):
	case c.encoding == protobuf:
		c.nested(envelope(m))
	default:
		kind := kindOf(*m.v)
		c.uint(&kind)
		if kind != 0 && (!c.reading || c.require(types[kind] != nil) && c.build(kind, m.v)) {
			c.depth++
			(*m.v).Code(c)
			c.depth--
		}
	}
}

// An envelope is a protobuf message with one oneof. So it has at most one record.
type envelope struct{ v *Value }

func (e envelope) Code(c *Coder) {
	if !c.reading {
		c.envelop(*e.v)
		return
	}
	if len(c.buf) == 0 {
		return
	}
	number, _, _ := protowire.ConsumeTag(c.buf)
	if c.require(number.IsValid()) && c.build(uint64(number), e.v) {
		c.field = number - 1
		records := c.delimited()
		c.require(len(c.buf) == 0)
		c.depth++
		c.within(records, *e.v)
		c.depth--
	}
}

func (c *Coder) envelop(m Value) {
	if m != nil {
		c.field = protowire.Number(kindOf(m))
		c.writeNested(m)
	}
}

func kindOf(v Value) uint64 {
	if u, ok := v.(*Unrecognized); ok {
		return u.Number
	}
	kind := kinds[reflect.TypeOf(v)]
	if kind == 0 && v != nil {
		panic(fmt.Sprintf("wire: %T is not registered", v))
	}
	return kind
}

// build makes an empty message to read into.
func (c *Coder) build(kind uint64, v *Value) bool {
	t := types[kind]
	switch {
	case !c.require(c.depth < maxDepth):
	case t == nil:
		*v = &Unrecognized{kind}
	case c.spend(0, int(t.Size())):
		*v = reflect.New(t).Interface().(Value)
	}
	return !c.bad
}
