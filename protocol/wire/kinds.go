package wire

import (
	"fmt"
	"reflect"
)

// maxDepth stops a message that nests messages without end from using up the stack.
const maxDepth = 4

var (
	kinds    = map[reflect.Type]uint64{}
	builders = map[uint64]func() Value{}
)

// Register gives a message type its number on the wire, for good. Call it from init.
func Register[T any, P Pointer[T]](kind uint64) {
	if kind == 0 || builders[kind] != nil {
		panic(fmt.Sprintf("wire: kind %d is taken", kind))
	}
	kinds[reflect.TypeFor[P]()] = kind
	builders[kind] = func() Value { return P(new(T)) }
}

// Message adapts a field that holds any registered type to Fields. It is coded
// as the type's number and then the value; nil is the number 0.
func Message(v *Value) Value { return message{v} }

// DecodeMessage returns the one message in what another party sent.
func DecodeMessage(data []byte) (Value, error) {
	v, _, err := DecodeCounting(data)
	return v, err
}

// DecodeCounting is DecodeMessage, and also returns how many items its lists have.
func DecodeCounting(data []byte) (v Value, items int, err error) {
	items, err = decode(data, Message(&v), untrustedItems(data))
	if err != nil || v == nil {
		return nil, 0, ErrMalformed
	}
	return v, items, nil
}

type message struct{ v *Value }

func (m message) Code(c *Coder) {
	var kind uint64
	if !c.reading && *m.v != nil {
		kind = kinds[reflect.TypeOf(*m.v)]
		if kind == 0 {
			panic(fmt.Sprintf("wire: %T is not registered", *m.v))
		}
	}
	c.uint(&kind)
	if kind == 0 {
		return
	}
	if c.reading {
		if !c.require(builders[kind] != nil && c.depth < maxDepth) {
			return
		}
		*m.v = builders[kind]()
	}
	c.depth++
	(*m.v).Code(c)
	c.depth--
}
