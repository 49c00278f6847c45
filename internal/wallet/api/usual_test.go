package api

import (
	"encoding/json"
	"reflect"
	"testing"

	strict "github.com/go-json-experiment/json"

	"example.com/relay/client"
)

const usualOrder = `{"key":"k","sender":"A:1", "receiver":"B:é","amount":50,"max_cost":0,"mode":"atomic","deadline":"2027-01-31T12:00:00.5Z",` +
	`"memo":"","max_lock_ms":7,"urgency":0,"parties":{"a":[{"b":"}\""}]}}`

var usualBodies = []string{usualOrder, `{"orders":[` + usualOrder + `,{"key":"l"}], "accept":["a","b"],"decline":["c"]}` + "\n"}

func TestUsualBodiesNeedNoDecoder(t *testing.T) {
	if !decodeUsual([]byte(usualBodies[0]), new(client.Order)) || !decodeUsual([]byte(usualBodies[1]), new(client.Batch)) {
		t.Error("one was left to the decoder")
	}
}

func FuzzAUsualBodyIsReadAsTheDecoderReadsIt(f *testing.F) {
	for _, body := range append(usualBodies,
		`{"key":"a","key":"b"}`, `{"Key":"a"}`, `{"amount":01}`, `{"amount":1e3}`, `{"amount":12345678901234567890}`, `{"key":"a",}`, `{"key":"\n"}`, "{\"key\":\"\xff\"}",
		`{"max_lock_ms":0}`, `{"deadline":"2027-01-31T1:00:00.5Z"}`, `{"deadline":"2027-01-31T12:00:00,5Z"}`, `{"parties":{"a":1,"a":2}}`, `{"accept":["a"],"accept":["b"]}`, `{"key":"a"}{`,
	) {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, pair := range [][2]any{{new(client.Order), new(client.Order)}, {new(client.Batch), new(client.Batch)}} {
			got, want := pair[0], pair[1]
			if !decodeUsual(body, got) {
				continue
			}
			err := strict.Unmarshal(body, want, strict.RejectUnknownMembers(true))
			if markZeroLocks(body, want); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v, and the decoder %+v: %v", got, want, err)
			}
		}
	})
}

func TestABatchsResultIsWrittenAsTheEncoderWould(t *testing.T) {
	busy, other := &client.Error{Code: "busy", Message: `"later"`, By: "A/wallet", RetryAfterMS: 5}, &client.Error{Code: "malformed"}
	for _, r := range []client.BatchResult{{}, {Orders: map[int]*client.Error{}, Decline: map[int]*client.Error{0: other}}, {Orders: map[int]*client.Error{1: busy, 2: busy, 3: other}, Accept: map[int]*client.Error{0: busy}}} {
		if want, _ := json.Marshal(r); string(appendResult(nil, &r)) != string(want) {
			t.Errorf("got %s, want %s", appendResult(nil, &r), want)
		}
	}
}
