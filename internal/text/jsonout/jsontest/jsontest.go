// Package jsontest checks an encoder that is written by hand against encoding/json.
package jsontest

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
)

// Agrees tries an encoder on random values, in which each field is sometimes zero. So it fails for a field that is added later.
func Agrees[T any](t *testing.T, encode func(*T) []byte) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		v := new(T)
		fill(random, reflect.ValueOf(v).Elem())
		want, err := json.Marshal(v)
		if got := strings.TrimSuffix(string(encode(v)), "\n"); err == nil && got != string(want) {
			t.Fatalf("it writes\n%s, and not\n%s", got, want)
		}
	}
}

func fill(random *rand.Rand, v reflect.Value) {
	if random.IntN(4) == 0 || !v.CanSet() {
		return
	}
	switch v.Interface().(type) {
	case time.Time:
		v.Set(reflect.ValueOf(time.UnixMicro(random.Int64N(1 << 51)).UTC()))
		return
	case json.RawMessage:
		v.SetBytes([]byte(`{"a":1}`))
		return
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString([]string{"L00:7", `"a\b"`, "<é>&\u2028", "\x00\n\x7f", "half \xff"}[random.IntN(5)])
	case reflect.Int, reflect.Int64:
		v.SetInt(random.Int64() - 1<<61)
	case reflect.Uint8: // These are enumerations.
		v.SetUint(random.Uint64N(3))
	case reflect.Uint64:
		v.SetUint(random.Uint64())
	case reflect.Array:
		for i := range v.Len() {
			v.Index(i).SetUint(random.Uint64N(256))
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(random, v.Elem())
	case reflect.Slice:
		n := random.IntN(3)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			fill(random, v.Index(i))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			fill(random, v.Field(i))
		}
	}
}
