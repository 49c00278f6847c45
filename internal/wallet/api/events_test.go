package api

import (
	"encoding/json"
	"reflect"
	"testing"

	"example.com/relay/client"
)

func TestAnEventIsWrittenAsTheEncoderWouldWriteIt(t *testing.T) {
	last := func(v any) string { return reflect.TypeOf(v).Field(reflect.TypeOf(v).NumField() - 1).Name }
	if last(client.Event{}) != "Payment" || last(client.Payment{}) != "Receipt" {
		t.Fatal("the receipt no longer comes last")
	}
	for _, receipt := range []json.RawMessage{nil, json.RawMessage(`{"terms":{"mode":"atomic"}}`)} {
		e := client.Event{Cursor: 7, Payment: client.Payment{State: client.Paid, Memo: "}}\n", Hops: make([]client.Hop, 2), Receipt: receipt}}
		want, _ := json.Marshal(e)
		var s stream
		s.encode(e)
		if s.String() != string(want)+"\n" {
			t.Errorf("wrote %s, and should write %s", s.String(), want)
		}
	}
}
