package formats

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"reflect"
	"regexp"
	"strings"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"

	// These declare the formats that they store, and the messages among their members.
	_ "example.com/relay/internal/connector"
	_ "example.com/relay/internal/ledger"
	_ "example.com/relay/internal/notary"
	_ "example.com/relay/internal/storage/backup"
	_ "example.com/relay/internal/storage/segment"
	_ "example.com/relay/internal/wallet"
	_ "example.com/relay/internal/wallet/webhooks/owed"
)

// A field is one that a structure's Code method lists.
type field struct {
	reflect.Value
	name string // In Go. It is empty for what is not one of its own.
}

func fieldsOf(structure reflect.Value) (fields []field) {
	for _, pointer := range wire.FieldsOf(structure.Addr().Interface().(wire.Value)) {
		v := reflect.ValueOf(pointer).Elem()
		fields = append(fields, field{v, nameOf(structure, v)})
	}
	return fields
}

func nameOf(structure, v reflect.Value) string {
	for i := range structure.NumField() {
		f := structure.Field(i)
		if f.UnsafeAddr() == v.UnsafeAddr() && f.Type() == v.Type() {
			return structure.Type().Field(i).Name
		}
		if f.Kind() == reflect.Struct && nameOf(f, v) != "" {
			return nameOf(f, v)
		}
	}
	return ""
}

var wordStart = regexp.MustCompile(`([a-z0-9])([A-Z])`)

func snake(name string) string { return strings.ToLower(wordStart.ReplaceAllString(name, "${1}_$2")) }

var (
	keyType       = reflect.TypeFor[protocol.Key]()
	publicKeyType = reflect.TypeFor[protocol.PublicKey]()
	durationType  = reflect.TypeFor[time.Duration]()
)

// sample returns a value with no field left zero. Each field's value follows
// from its name, so the bytes change if two fields change places.
func sample(t reflect.Type) reflect.Value {
	v := reflect.New(t).Elem()
	fill(v, snake(t.Name()))
	return v
}

func sampleOf(v wire.Value) wire.Value {
	return sample(reflect.TypeOf(v).Elem()).Addr().Interface().(wire.Value)
}

func fill(v reflect.Value, path string) {
	n := crc32.ChecksumIEEE([]byte(path))
	name := path[strings.LastIndexByte(path, '.')+1:]
	switch t := v.Type(); {
	case t == keyType:
		v.Field(0).SetUint(uint64(protocol.Ed25519))
		fill(v.Field(1), path)
	case t == durationType:
		v.SetInt(int64(1+n%60000) * int64(time.Microsecond))
	case t.Kind() == reflect.Bool:
		v.SetBool(true)
	case t.Kind() == reflect.Uint8:
		v.SetUint(1)
	case v.CanUint():
		v.SetUint(uint64(1 + n%60000))
	case v.CanInt():
		v.SetInt(int64(1 + n%60000))
	case t.Kind() == reflect.String:
		v.SetString(name)
	case t.Kind() == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		copy(v.Bytes(), bytes.Repeat([]byte{byte(n) | 1, byte(n >> 8)}, v.Len()))
	case isBytes(t):
		v.SetBytes([]byte{byte(n), byte(n >> 8), byte(n >> 16)})
	case t.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(t, 1, 1))
		fill(v.Index(0), path)
	case t.Kind() == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		fill(v.Elem(), path)
	case t.Kind() == reflect.Interface:
		v.Set(reflect.ValueOf(sampleOf(new(protocol.GetBalance))))
	case t.Kind() == reflect.Struct:
		for range 2 { // A field may be listed only once an earlier one is set.
			for _, f := range fieldsOf(v) {
				if f.IsZero() {
					fill(f.Value, path+"."+snake(f.name))
				}
			}
		}
	default:
		panic(fmt.Sprintf("cannot make a sample of %s, which is a %s", path, t))
	}
}

// describe writes a sample with its fields in the order in which they are coded.
func describe(v reflect.Value) string {
	var parts []string
	switch t := v.Type(); {
	case t == keyType:
		return describe(v.Field(1))
	case t == durationType:
		return fmt.Sprint(v.Int() / int64(time.Microsecond))
	case v.CanUint():
		return fmt.Sprint(v.Uint())
	case v.CanInt():
		return fmt.Sprint(v.Int())
	case t.Kind() == reflect.String:
		return fmt.Sprintf("%q", v.String())
	case t.Kind() == reflect.Array:
		return fmt.Sprintf("%x*%d", v.Bytes()[:2], v.Len()/2)
	case isBytes(t):
		return fmt.Sprintf("%x", v.Bytes())
	case t.Kind() == reflect.Slice && v.Len() == 0: // The structure keeps these items elsewhere.
		return "[] of " + describe(sample(t.Elem()))
	case t.Kind() == reflect.Slice:
		return "[" + describe(v.Index(0)) + "]"
	case t.Kind() == reflect.Pointer:
		return describe(v.Elem())
	case t.Kind() == reflect.Interface:
		return v.Elem().Elem().Type().Name() + describe(v.Elem())
	case t.Kind() == reflect.Struct:
		for _, f := range fieldsOf(v) {
			parts = append(parts, strings.TrimPrefix(snake(f.name)+"="+describe(f.Value), "="))
		}
		return "{" + strings.Join(parts, " ") + "}"
	}
	return fmt.Sprint(v)
}
