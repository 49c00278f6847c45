package sim

import (
	"fmt"
	"reflect"
	"strings"

	"example.com/relay/protocol"
)

// describe puts a message on one line of a trace: no zero fields, short hashes,
// and instants in seconds from the start.
func describe(v any) string {
	var b strings.Builder
	write(&b, reflect.ValueOf(v))
	return b.String()
}

func write(b *strings.Builder, v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		if e := v.Elem(); kind == reflect.Pointer && e.Kind() == reflect.Struct {
			b.WriteString(e.Type().Name())
		}
		write(b, v.Elem())
	case kind == reflect.Struct:
		b.WriteString("{")
		for i, first := 0, true; i < v.NumField(); i++ {
			if field := v.Field(i); !field.IsZero() {
				if !first {
					b.WriteString(" ")
				}
				b.WriteString(v.Type().Field(i).Name + ":")
				write(b, field)
				first = false
			}
		}
		b.WriteString("}")
	case kind == reflect.Array:
		for i := range 4 {
			fmt.Fprintf(b, "%02x", v.Index(i).Uint())
		}
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		fmt.Fprintf(b, "(%d bytes)", v.Len())
	case kind == reflect.Slice:
		b.WriteString("[")
		for i := range v.Len() {
			write(b, v.Index(i))
		}
		b.WriteString("]")
	case v.IsValid() && v.Type() == reflect.TypeFor[protocol.Instant]():
		fmt.Fprintf(b, "%.3f", protocol.Instant(v.Int()).Sub(epoch).Seconds())
	default:
		fmt.Fprint(b, v)
	}
}
