package wire

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// ErrTooNew says that a later release wrote some data. The data is not damaged, and must not be discarded.
var ErrTooNew = errors.New("this program is too old for the data: upgrade it")

// A Format is a type that is stored, or kept in a replicated log.
type Format struct {
	Name    string
	Version uint8
	New     func() Value
}

var formats = map[reflect.Type]Format{}

// Stored declares a Format. Its compact encoding then begins with its version, and
// a golden vector pins it. Raise the version with any change. Call it from init.
func Stored[T any, P Pointer[T]](name string, version uint8) {
	if version == 0 || formats[reflect.TypeFor[P]()].Version != 0 {
		panic(fmt.Sprintf("wire: %s has no version, or two", name))
	}
	formats[unplanned[P]()] = Format{name, version, func() Value { return P(new(T)) }}
}

// Formats returns all that have been declared, in order of name.
func Formats() []Format {
	return slices.SortedFunc(maps.Values(formats), func(a, b Format) int { return strings.Compare(a.Name, b.Name) })
}
