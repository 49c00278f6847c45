package api

import (
	"bytes"
	"math"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/relay/client"
)

// decodeUsual reads an order or a batch that has only the usual fields, no escapes and plain numbers, at a third of the
// decoder's cost. It reports false for any other body, good or bad, and has then changed nothing.
func decodeUsual(body []byte, into any) bool {
	s := scanner{text: body}
	switch into := into.(type) {
	case *client.Order:
		var o client.Order
		if s.order(&o) && s.ended() {
			*into = o
			return true
		}
	case *client.Batch:
		var b client.Batch
		if s.batch(&b) && s.ended() {
			*into = b
			return true
		}
	}
	return false
}

// Each of a scanner's methods reads one thing, and reports whether that was usual.
type scanner struct {
	text []byte
	at   int
}

func (s *scanner) ended() bool {
	for s.at < len(s.text) && (s.text[s.at] == ' ' || s.text[s.at] == '\n' || s.text[s.at] == '\r' || s.text[s.at] == '\t') {
		s.at++
	}
	return s.at == len(s.text)
}

func (s *scanner) take(b byte) bool {
	if s.ended() || s.text[s.at] != b {
		return false
	}
	s.at++
	return true
}

// each reads the items between two brackets. There must be some.
func (s *scanner) each(open, shut byte, item func() bool) bool {
	for ok := s.take(open); ok && item(); ok = s.take(',') {
		if s.take(shut) {
			return true
		}
	}
	return false
}

// once reports whether a field, which has a number of its own, is new to an object.
func once(seen *uint, field uint) bool {
	was := *seen
	*seen |= 1 << field
	return *seen != was
}

func (s *scanner) batch(b *client.Batch) bool {
	offers := func(list *[]string) bool {
		return *list == nil && s.each('[', ']', func() bool {
			id, ok := s.quoted()
			*list = append(*list, string(id))
			return ok
		})
	}
	return s.each('{', '}', func() bool {
		switch name, ok := s.quoted(); {
		case !ok || !s.take(':'):
		case string(name) == "accept":
			return offers(&b.Accept)
		case string(name) == "decline":
			return offers(&b.Decline)
		case string(name) == "orders" && b.Orders == nil:
			b.Orders = make([]client.Order, 0, min(bytes.Count(s.text, []byte(`"sender"`)), client.MaxBatch))
			return s.each('[', ']', func() bool {
				b.Orders = append(b.Orders, client.Order{})
				return s.order(&b.Orders[len(b.Orders)-1])
			})
		}
		return false
	})
}

func (s *scanner) order(o *client.Order) bool {
	var seen uint
	var key, sender, receiver, mode, memo []byte
	text := func(into *[]byte) (ok bool) {
		*into, ok = s.quoted()
		return ok
	}
	usual := s.each('{', '}', func() bool {
		name, ok := s.quoted()
		if !ok || !s.take(':') {
			return false
		}
		switch string(name) {
		case "key":
			return once(&seen, 0) && text(&key)
		case "sender":
			return once(&seen, 1) && text(&sender)
		case "receiver":
			return once(&seen, 2) && text(&receiver)
		case "mode":
			return once(&seen, 3) && text(&mode)
		case "memo":
			return once(&seen, 4) && text(&memo)
		case "amount":
			return once(&seen, 5) && s.number(&o.Amount)
		case "max_cost":
			return once(&seen, 6) && s.number(&o.MaxCost)
		case "max_lock_ms": // See markZeroLocks.
			return once(&seen, 7) && s.number(&o.MaxLockMS) && o.MaxLockMS > 0
		case "urgency":
			var urgency int64
			ok = once(&seen, 8) && s.number(&urgency) && urgency <= math.MaxInt32
			o.Urgency = new(int(urgency))
			return ok
		case "deadline":
			return once(&seen, 9) && text(&name) && usualTime(name) && o.Deadline.UnmarshalText(name) == nil
		case "parties":
			return once(&seen, 10) && s.parties(&o.Parties)
		}
		return false
	})
	// One string has them all, and nothing else, since a sender's name may be kept for long.
	all := string(key) + string(sender) + string(receiver) + string(mode) + string(memo)
	cut := func(part []byte) (text string) {
		text, all = all[:len(part)], all[len(part):]
		return text
	}
	o.Key, o.Sender, o.Receiver, o.Mode, o.Memo = cut(key), cut(sender), cut(receiver), client.Mode(cut(mode)), cut(memo)
	return usual
}

// usualTime reports whether a time, if it is one, is in UTC and has none of the liberties that package time allows.
func usualTime(text []byte) bool {
	const seconds = len("2006-01-02T15:04:05")
	return len(text) > seconds && text[len(text)-1] == 'Z' && text[len("2006-01-02T15")] == ':' && text[seconds] != ','
}

// plainByte says which bytes stand for themselves in a string.
var plainByte = func() (plain [256]bool) {
	for b := ' '; b < utf8.RuneSelf; b++ {
		plain[b] = b != '"' && b != '\\'
	}
	return plain
}()

func (s *scanner) quoted() (_ []byte, ok bool) {
	if !s.take('"') {
		return nil, false
	}
	rest, ascii := s.text[s.at:], true
	for i, b := range rest {
		switch {
		case plainByte[b]:
		case b >= utf8.RuneSelf:
			ascii = false
		default:
			s.at += i + 1
			return rest[:i], b == '"' && (ascii || utf8.Valid(rest[:i]))
		}
	}
	return nil, false
}

func (s *scanner) number(into *int64) bool {
	const most = 18 // Digits that cannot overflow.
	s.ended()
	from := s.at
	for ; s.at < len(s.text) && s.at-from < most && '0' <= s.text[s.at] && s.text[s.at] <= '9'; s.at++ {
		*into = 10**into + int64(s.text[s.at]-'0')
	}
	return s.at == from+1 || s.at > from && s.text[from] != '0'
}

// parties finds where an object must end if it is valid, and has the decoder say whether it is.
func (s *scanner) parties(into *client.Parties) bool {
	if !s.take('{') {
		return false
	}
	const most = 8 << 10 // So it is not nested too deeply for the decoder either.
	text, depth, quoted := s.text[s.at-1:], 1, false
	for i := 1; i < min(len(text), most); i++ {
		switch b := text[i]; {
		case b == '\\':
			i++
		case b == '"':
			quoted = !quoted
		case b == '{' && !quoted:
			depth++
		case b == '}' && !quoted:
			if depth--; depth == 0 {
				s.at, *into = s.at+i, client.Parties(text[:i+1])
				return jsontext.Value(text[:i+1]).IsValid()
			}
		}
	}
	return false
}
