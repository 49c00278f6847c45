package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"time"

	strict "github.com/go-json-experiment/json"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/text/jsontext"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// decodeBody reads one JSON value, or says in the caller's own terms what is wrong with it and where.
func decodeBody(body []byte, into any) error {
	if body = withoutMark(body); decodeUsual(body, into) {
		return nil
	}
	// A proxy that checks orders must read the same one, so a name may not come twice or in another case, and text must be whole.
	if err := strict.Unmarshal(body, into, strict.RejectUnknownMembers(true)); err != nil {
		return explainBody(body, into, err)
	}
	markZeroLocks(body, into)
	return nil
}

// markZeroLocks has each order refused whose max_lock_ms is written as 0, which would pass for the wallet's default.
func markZeroLocks(body []byte, into any) {
	order, _ := into.(*client.Order)
	batch, _ := into.(*client.Batch)
	if order == nil && batch == nil || !bytes.Contains(body, []byte("max_lock_ms")) && !bytes.Contains(body, []byte(`\u00`)) {
		return
	}
	type limit struct {
		MS *int64 `json:"max_lock_ms"`
	}
	var written struct {
		limit
		Orders []limit `json:"orders"`
	}
	_ = strict.Unmarshal(body, &written) // It has been decoded once.
	mark := func(l limit, o *client.Order) {
		if l.MS != nil && *l.MS == 0 {
			o.MaxLockMS = -1
		}
	}
	mark(written.limit, order)
	for i, l := range written.Orders {
		mark(l, &batch.Orders[i])
	}
}

// withoutMark drops the byte order mark with which editors on Windows begin a file.
func withoutMark(body []byte) []byte { return bytes.TrimPrefix(body, []byte("\ufeff")) }

// explainBody reads a bad body again, with a slower decoder whose errors can be put in plain words.
func explainBody(body []byte, into any, err error) error {
	if !jsontext.Intact(body) {
		return wallet.Refuse(protocol.Malformed, "the body is not UTF-8, or has half a surrogate pair")
	}
	err = cmp.Or(decodeValue(body, into), err)
	if _, isToken := into.(*client.TokenRequest); isToken {
		return wallet.Refuse(protocol.Malformed, "the token: %s", strings.Replace(plainly(err), "deadline must", "expires must", 1))
	}
	if _, isBatch := into.(*client.Batch); isBatch {
		if row, bad := badOrder(body); bad != nil {
			return wallet.Refuse(protocol.Malformed, "orders[%d]: %s", row, plainly(bad))
		}
	}
	return wallet.Refuse(protocol.Malformed, "the body is not the JSON that this call takes: %s", plainly(err))
}

func decodeValue(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return errors.New("it goes on after its JSON value")
	}
	return config.CheckNames(text, into) // A proxy that checks orders must read the same one.
}

// badOrder finds the first of a batch's orders that cannot be read, if there is one.
func badOrder(body []byte) (row int, err error) {
	var batch struct{ Orders []json.RawMessage }
	_ = json.Unmarshal(body, &batch) // If this fails, the fault is not an order's.
	for row, text := range batch.Orders {
		if err := decodeValue(text, new(client.Order)); err != nil {
			return row, err
		}
	}
	return 0, nil
}

// plainly puts a decoder's error in words that name nothing of Go's.
func plainly(err error) string {
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		what, got := "it", e.Value
		if e.Field != "" {
			what = e.Field
		}
		if number, ok := strings.CutPrefix(got, "number "); ok {
			got = fmt.Sprintf("%.32s", number)
		} else {
			got = "a JSON " + got
		}
		return fmt.Sprintf("%s must be %s, not %s", what, describe(e.Type), got)
	}
	if e, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Sprintf("at byte %d, %v", e.Offset, e)
	}
	_, badTime := errors.AsType[*time.ParseError](err)
	switch text := err.Error(); {
	case badTime, strings.HasPrefix(text, "Time.UnmarshalJSON"):
		return `deadline must be an RFC 3339 time, such as "2027-01-31T12:00:00Z"`
	case errors.Is(err, io.EOF):
		return "it is empty"
	case errors.Is(err, io.ErrUnexpectedEOF):
		return "it stops before its JSON value has ended"
	default:
		return fmt.Sprintf("%.200s", strings.TrimPrefix(text, "json: "))
	}
}

func describe(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Bool:
		return "true or false"
	case reflect.String:
		return "a string"
	case reflect.Slice:
		return "an array"
	case reflect.Struct, reflect.Map:
		return "an object"
	}
	return fmt.Sprintf("a whole number of at most %d, written with digits alone", protocol.MaxAmount)
}

// tooManyValues is asked before any is decoded. A bound on bytes is not enough: three bytes make an order, and cost us hundreds.
func tooManyValues(body []byte) bool {
	if bytes.Count(body, []byte(",")) <= maxValues {
		return false
	}
	commas, quoted := 0, false
	for i := 0; i < len(body); i++ {
		switch b := body[i]; {
		case b == '\\':
			i++
		case b == '"':
			quoted = !quoted
		case b == ',' && !quoted:
			commas++
		}
	}
	return commas > maxValues
}
