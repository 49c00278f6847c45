package ledgerclient

import "example.com/relay/protocol"

// Found interprets the reply to a read, whose body is a T. A read has three results:
//
//   - A body and OK: the ledger has it.
//   - Nil and OK: the ledger knows that there is none, because the slot is empty or the account has yet to be opened.
//   - Nil and a refusal, such as Archived, TooOld or NotAuthorized: there may be one. The caller must not act as if there were none.
func Found[T any](r *protocol.Reply) (*T, protocol.Refusal) {
	body, ok := any(r.Body).(*T)
	switch {
	case r.Refusal == protocol.NotFound || r.Refusal == protocol.UnknownAccount:
		return nil, protocol.OK
	case r.Refusal != protocol.OK:
		return nil, r.Refusal
	case !ok || body == nil:
		return nil, protocol.Malformed
	}
	return body, protocol.OK
}
