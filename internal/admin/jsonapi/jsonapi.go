// Package jsonapi is how a connector's desk and an operator's book read their calls, and answer them.
package jsonapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/text/encoding/unicode"

	"example.com/relay/client"
	"example.com/relay/internal/text/jsontext"
	"example.com/relay/protocol"
)

const maxBody = 64 << 10

func malformed(format string, args ...any) error {
	return &client.Error{Code: string(protocol.Malformed), Message: fmt.Sprintf(format, args...)}
}

// status is a wallet's for whatever may pass, and otherwise as the two documents have it.
func status(refused *client.Error) int {
	switch code := protocol.Refusal(refused.Code); {
	case code == protocol.NotAuthorized:
		return http.StatusUnauthorized
	case client.Passing(refused), code == protocol.Malformed, code == protocol.NotFound, code == protocol.KeyReused:
		return refused.Status()
	}
	return http.StatusUnprocessableEntity
}

// Refuse answers with an error. One that is no *client.Error counts as a passing one.
func Refuse(w http.ResponseWriter, err error) {
	refused, ok := errors.AsType[*client.Error](err)
	if !ok {
		refused = &client.Error{Code: string(protocol.Unavailable), Message: err.Error()}
	}
	answer(w, status(refused), refused)
}

// Answer is for a call that has succeeded.
func Answer(w http.ResponseWriter, body any) error {
	answer(w, http.StatusOK, body)
	return nil
}

func answer(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // It fails only if the caller has gone.
}

// Decode reads a body that has no field but those of into.
func Decode(w http.ResponseWriter, r *http.Request, into any) error {
	var sent bytes.Buffer
	d := json.NewDecoder(unicode.UTF8BOM.NewDecoder().Reader(io.TeeReader(http.MaxBytesReader(w, r.Body, maxBody), &sent)))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return malformed("%q cannot be a %s: amounts and both parts of a rate are whole numbers", wrong.Field, wrong.Value)
	}
	if err != nil {
		return malformed("the body must be one JSON object of up to %d KB: %v", maxBody>>10, err)
	}
	if d.More() {
		return malformed("the body must be one JSON object, and has more after that")
	}
	if !jsontext.Intact(sent.Bytes()) {
		return malformed("the body must be UTF-8, with no half of a surrogate pair")
	}
	return nil
}
