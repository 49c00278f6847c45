package client

import (
	"errors"
	"net/http"
)

// A Class is what an error says of the call that got it. None says anything of an earlier try.
type Class int

const (
	// Unknown means that the call may have taken effect, or that its key may have paid. Use no new key for it.
	Unknown Class = iota
	// TryAgain means that the call has had no effect, and may succeed later under the same key.
	TryAgain
	// Final means that the call has had no effect, and would be refused again as things stand.
	Final
)

type meaning struct {
	class  Class
	status int
}

// meanings is the one table of refusals, for those who give them and those who get them. Any other code is a plain no.
var meanings = map[string]meaning{
	"unavailable":     {Unknown, http.StatusServiceUnavailable},
	"too_old":         {Unknown, http.StatusGone},
	"archived":        {Unknown, http.StatusGone},
	"already_debited": {Unknown, http.StatusUnprocessableEntity},
	"already_posted":  {Unknown, http.StatusUnprocessableEntity},
	"possible_repeat": {Unknown, http.StatusUnprocessableEntity},

	"busy":      {TryAgain, http.StatusTooManyRequests},
	"disk_full": {TryAgain, http.StatusServiceUnavailable},

	"malformed":       {Final, http.StatusBadRequest},
	"bad_amount":      {Final, http.StatusBadRequest},
	"unauthenticated": {Final, http.StatusUnauthorized},
	"not_authorized":  {Final, http.StatusForbidden},
	"not_found":       {Final, http.StatusNotFound},
	"unknown_account": {Final, http.StatusNotFound},
	"no_such_call":    {Final, http.StatusNotFound},
	"key_reused":      {Final, http.StatusConflict},
}

func (e *Error) meaning() meaning {
	if m, listed := meanings[e.Code]; listed {
		return m
	}
	return meaning{Final, http.StatusUnprocessableEntity}
}

// Status is the HTTP status with which a wallet gives a refusal.
func (e *Error) Status() int { return e.meaning().status }

// ClassOf classes an error that is not nil. Whatever is no refusal, such as a timeout, is Unknown.
func ClassOf(err error) Class {
	if refusal, refused := errors.AsType[*Error](err); refused {
		return refusal.meaning().class
	}
	return Unknown
}

// Passing reports whether the same call may soon get another answer. What is unknown for want of an archive or a lost record will not.
func Passing(err error) bool {
	refusal, refused := errors.AsType[*Error](err)
	return !refused || refusal.Code == "unavailable" || refusal.meaning().class == TryAgain
}

// comesWith tells our own refusals from a proxy's error page, which may be JSON and have a code too.
// A desk and a book give 422 for most codes, and 401 for a wrong token.
func (e *Error) comesWith(status int) bool {
	return status == e.Status() || status == http.StatusUnprocessableEntity || status == http.StatusUnauthorized && e.Code == "not_authorized"
}
