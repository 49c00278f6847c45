package call

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// A Problem is a refusal as Open Payments writes it.
type Problem struct {
	Status      int    `json:"-"`
	Code        string `json:"code"`
	Description string `json:"description"`
	Details     Object `json:"details,omitempty"`
}

func (p *Problem) Error() string { return p.Code + ": " + p.Description }

func problems(status int, code string) func(format string, args ...any) error {
	return func(format string, args ...any) error {
		return &Problem{Status: status, Code: code, Description: fmt.Sprintf(format, args...)}
	}
}

// These make the problems that have names of their own.
var (
	Invalid         = problems(http.StatusBadRequest, "invalid_request")
	BadClient       = problems(http.StatusUnauthorized, "invalid_client")
	BadToken        = problems(http.StatusUnauthorized, "invalid_token")
	BadContinuation = problems(http.StatusUnauthorized, "invalid_continuation")
	Denied          = problems(http.StatusUnauthorized, "request_denied")
	BadRotation     = problems(http.StatusNotFound, "invalid_rotation")
	Forbidden       = problems(http.StatusForbidden, "insufficient_grant")
	SpentUnknown    = problems(http.StatusForbidden, "spent_unknown")
	QuoteUsed       = problems(http.StatusConflict, "quote_used")
)

// NotFound says that there is no such thing.
func NotFound[S ~string](thing S) error {
	return customer.Refuse(protocol.NotFound, "there is no such %s", thing)
}

// Refused reports whether an error is one of the wallet's refusals, with a certain code.
func Refused(err error, code protocol.Refusal) bool { return customer.RefusalOf(err) == code }

// Explain puts a failure of the wallet's rows into words, if it is sure to have changed nothing.
func Explain(err error) error {
	switch {
	case errors.Is(err, protocol.OverLimit):
		return customer.Refuse(protocol.Unavailable, "the wallet has used all its room on its ledger")
	case errors.Is(err, protocol.DiskFull):
		return customer.Refuse(protocol.DiskFull, "the wallet's ledger is short of space")
	}
	return err
}

func problemOf(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	e, ok := errors.AsType[*client.Error](Explain(err))
	if !ok {
		if !errors.Is(err, context.Canceled) {
			slog.Warn("an Open Payments request was cut short", "error", err.Error())
		}
		return &Problem{Status: http.StatusGatewayTimeout, Code: "outcome_unknown",
			Description: "the request may yet take effect: repeat it to find out"}
	}
	p := &Problem{Status: http.StatusBadRequest, Code: e.Code, Description: e.Message}
	switch protocol.Refusal(e.Code) {
	case protocol.NotFound, protocol.UnknownAccount, protocol.NotAuthorized:
		p.Status = http.StatusNotFound
	case protocol.TooOld, protocol.Archived:
		p.Status = http.StatusGone
	case protocol.Busy:
		p.Status = http.StatusTooManyRequests
	case protocol.Unavailable, protocol.DiskFull:
		p.Status = http.StatusServiceUnavailable
	}
	return p
}
