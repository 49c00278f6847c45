package api

import (
	"errors"
	"testing"

	"example.com/relay/client"
)

func TestALockLimitThatIsWrittenAsZeroIsKeptApartFromNone(t *testing.T) {
	for text, want := range map[string]int64{`{}`: 0, `{"max_lock_ms": null}`: 0, `{"max_lock_ms": 7}`: 7, `{"max_lock_ms": 0}`: -1, `{"\u006dax_lock_ms": 0}`: -1} {
		var o client.Order
		var b client.Batch
		if err := errors.Join(decodeBody([]byte(text), &o), decodeBody([]byte(`{"orders": [{}, `+text+`]}`), &b)); err != nil {
			t.Fatal(err)
		}
		if o.MaxLockMS != want || b.Orders[0].MaxLockMS != 0 || b.Orders[1].MaxLockMS != want {
			t.Errorf("%s is read as %+v, and in a batch as %+v", text, o, b.Orders)
		}
	}
}
