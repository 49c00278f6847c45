package wire

import (
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// This file turns a type's Code method into a table of its fields' shapes and offsets, which each encoding then walks.

// A shape is how a field is laid out in memory, and how it is coded.
type shape uint8

const (
	unsigned  shape = iota // A uint64.
	signed                 // An int64, or an int.
	duration               // Whole microseconds, except on our own disk.
	small                  // A bool or an Enum: one byte, of at most n.
	text                   // A string.
	blob                   // A []byte.
	array                  // n bytes.
	sized                  // n bytes, or as many as sizes has for the byte before them.
	publicKey              // 32 bytes.
	structure              // A struct, in place.
	varying                // A Varying, in place.
	list                   // A slice.
	optional               // A pointer.
	message                // A Value of any registered type.
)

var _ [8]byte = [unsafe.Sizeof(0)]byte{} // An int is read as an int64.

// A field is kept to half a line of the cache, since a node that has just woken must fetch each.
type field struct {
	shape  shape
	kinded bool // It is a sized that has sizes.
	n      int32
	at     uintptr
	of     *plan // What a structure, a varying, a list or an optional holds.
	*extras
}

// extras are what only some shapes have.
type extras struct {
	grow    func(p unsafe.Pointer, n int) // Gives a list n items, or an optional its value.
	sizes   []int
	instead string
}

// A plan says how to code one type.
type plan struct {
	fields  []field // What its Code lists.
	use     []field // What it is within another: one structure, or else those fields.
	size    uintptr
	kind    uint64 // Its number, if it is a message.
	version uint8  // Of its Format, if it is stored.
	of      reflect.Type
	wider   atomic.Int32 // See width.
}

// maxFields lets a reader note in one word which fields it has had.
const maxFields = 64

var (
	compiling sync.Mutex
	compiled  = map[reflect.Type]*plan{}
	published [2048]place // By typeIn. A node wakes with cold caches, and a map would miss them four times where this does once.
)

// planOf returns the plan for a pointer to a field, or for an adapter.
func planOf(v any) *plan {
	if place, found := placeOf(typeIn(v)); found {
		return place.plan
	}
	return publish(typeIn(v), reflect.TypeOf(v))
}

// A place has a plan once it has a type, and then never changes.
type place struct {
	of   atomic.Uintptr
	plan *plan
}

// placeOf returns a type's, or else the free one that it would take.
func placeOf(key uintptr) (_ *place, found bool) {
	first := key * 0x9e3779b97f4a7c15 >> 32
	for i := range uintptr(len(published)) {
		p := &published[(first+i)%uintptr(len(published))]
		if of := p.of.Load(); of == key || of == 0 {
			return p, of == key
		}
	}
	panic("wire: too many types are coded")
}

func publish(key uintptr, t reflect.Type) *plan {
	compiling.Lock()
	defer compiling.Unlock()
	place, found := placeOf(key)
	if !found {
		place.plan = compile(t)
		place.of.Store(key)
	}
	return place.plan
}

// unplanned returns a type that is being declared. A plan that it had already would lack its number or its version.
func unplanned[P any]() reflect.Type {
	t := reflect.TypeFor[P]()
	if compiled[t] != nil {
		panic(fmt.Sprintf("wire: %v was coded before it was declared", t))
	}
	return t
}

// compile needs the lock. It may return a plan that it has yet to finish, to a structure that holds itself.
func compile(t reflect.Type) *plan {
	if p := compiled[t]; p != nil {
		return p
	}
	p, zero := &plan{of: t, kind: kinds[t], version: formats[t].Version}, reflect.Zero(t).Interface()
	compiled[t] = p
	if t.Kind() == reflect.Pointer {
		p.size, zero = t.Elem().Size(), reflect.New(t.Elem()).Interface()
	}
	if f, ok := builtIn(zero, p); ok {
		p.fields, p.use = []field{f}, []field{f}
		return p
	}
	v, ok := zero.(Value)
	if !ok || t.Kind() != reflect.Pointer {
		panic(fmt.Sprintf("wire: cannot code a %v", t))
	}
	v.Code(&Coder{plan: p, base: pointerIn(zero)})
	if p.use = p.fields; t.Elem().Kind() == reflect.Struct {
		p.use = []field{{shape: structure, of: p}}
	}
	if len(p.use) != 1 || len(p.fields) > maxFields {
		panic(fmt.Sprintf("wire: %v has %d fields", t, len(p.fields)))
	}
	return p
}

// builtIn returns the one field of a type that has no list of them.
func builtIn(zero any, p *plan) (_ field, ok bool) {
	switch v := zero.(type) {
	case *uint64:
		return field{shape: unsigned}, true
	case *int64, *int:
		return field{shape: signed}, true
	case *time.Duration:
		return field{shape: duration}, true
	case *bool:
		return field{shape: small, n: 1}, true
	case *string:
		return field{shape: text}, true
	case *[]byte:
		return field{shape: blob}, true
	case *[]uint64:
		return listOf[uint64]{}.field(), true
	case *[]string:
		return listOf[string]{}.field(), true
	case *[][]byte:
		return listOf[[]byte]{}.field(), true
	case adapter:
		return v.field(), true
	case Varying:
		return field{shape: varying, of: p}, true
	}
	return field{}, false
}

// An interface is two words. Reading them with reflect would move what they point to onto the heap.
type words struct {
	of uintptr
	to unsafe.Pointer
}

func typeIn(v any) uintptr           { return (*words)(unsafe.Pointer(&v)).of }
func pointerIn(v any) unsafe.Pointer { return (*words)(unsafe.Pointer(&v)).to }

// itemsAt returns the first item of the slice at p, and how many it has.
func itemsAt(p unsafe.Pointer) (first unsafe.Pointer, n int) {
	items := *(*[]struct{})(p)
	return unsafe.Pointer(unsafe.SliceData(items)), len(items)
}

// bytesAt returns an array, a sized or a public key.
func (f *field) bytesAt(p unsafe.Pointer) []byte {
	if f.kinded {
		return unsafe.Slice((*byte)(p), f.sizes[*(*uint8)(unsafe.Add(p, -1))])
	}
	return unsafe.Slice((*byte)(p), f.n)
}

// zeros is as long as the longest array, which is a signature.
var zeros [64]byte

func unlessZero(b []byte) []byte {
	if len(b) == 0 || b[0] == 0 && string(b) == string(zeros[:len(b)]) {
		return nil
	}
	return b
}
