package openpayments

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A problem is a refusal as Open Payments writes it.
type problem struct {
	status      int
	Code        string `json:"code"`
	Description string `json:"description"`
}

func (p *problem) Error() string { return p.Code + ": " + p.Description }

func problems(status int, code string) func(format string, args ...any) error {
	return func(format string, args ...any) error { return &problem{status, code, fmt.Sprintf(format, args...)} }
}

var (
	invalid         = problems(http.StatusBadRequest, "invalid_request")
	badClient       = problems(http.StatusUnauthorized, "invalid_client")
	badToken        = problems(http.StatusUnauthorized, "invalid_token")
	badContinuation = problems(http.StatusUnauthorized, "invalid_continuation")
	denied          = problems(http.StatusUnauthorized, "request_denied")
	badRotation     = problems(http.StatusNotFound, "invalid_rotation")
	forbidden       = problems(http.StatusForbidden, "insufficient_grant")
	quoteUsed       = problems(http.StatusConflict, "quote_used")
)

func notFound(kind kind) error { return wallet.Refuse(protocol.NotFound, "there is no such %s", kind) }

func refused(err error, code protocol.Refusal) bool { return wallet.RefusalOf(err) == code }

func problemOf(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	e, ok := errors.AsType[*client.Error](err)
	if !ok {
		if !errors.Is(err, context.Canceled) {
			slog.Warn("an Open Payments request was cut short", "error", err.Error())
		}
		return &problem{http.StatusGatewayTimeout, "outcome_unknown",
			"the request may yet take effect: repeat it to find out, and if it is a payment with no quote, with the same signature"}
	}
	p := &problem{http.StatusBadRequest, e.Code, e.Message}
	switch protocol.Refusal(e.Code) {
	case protocol.NotFound, protocol.UnknownAccount, protocol.NotAuthorized:
		p.status = http.StatusNotFound
	case protocol.Busy:
		p.status = http.StatusTooManyRequests
	case protocol.Unavailable, protocol.DiskFull:
		p.status = http.StatusServiceUnavailable
	}
	return p
}
