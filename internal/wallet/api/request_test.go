package api

import (
	"bytes"
	"encoding/json"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
)

func TestABodyCannotSwellWhenDecoded(t *testing.T) {
	decode := func(body []byte) (b client.Batch, err error) {
		r := &request{Request: httptest.NewRequest("POST", "/", bytes.NewReader(body)), response: httptest.NewRecorder(), inForce: func() bool { return true }}
		err = r.decode(&b)
		return b, err
	}
	if b, err := decode([]byte(`{"accept":["\\"],"orders":[` + strings.Repeat("{},", 300_000) + `{}]}`)); err == nil || len(b.Orders) > 0 {
		t.Errorf("%d orders were made: %v", len(b.Orders), err)
	}
	order := client.Order{
		Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 2, Mode: client.Auto, Deadline: time.Now(), Memo: `"` + strings.Repeat(",", 255),
	}
	full, _ := json.Marshal(client.Batch{Orders: slices.Repeat([]client.Order{order}, client.MaxBatch)})
	if b, err := decode(full); err != nil || len(b.Orders) != client.MaxBatch {
		t.Errorf("a full batch gave %d orders: %v", len(b.Orders), err)
	}
}
