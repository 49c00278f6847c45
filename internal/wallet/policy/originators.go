package policy

import (
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/unicode/norm"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// An originator is what a provider has verified about an account's holder: a JSON object, whose members go into the party data of each outgoing payment.

const (
	// OriginatorRows has one for each account that has an originator.
	OriginatorRows = "originator/"
	// MaxOriginator leaves the customer at least half of the room for party data.
	MaxOriginator = protocol.MaxParties / 2
)

// TidyOriginator checks one, and gives it one spelling.
func TidyOriginator(text string) (string, *client.Error) {
	tidy, refusal := customer.TidyParties(text)
	switch {
	case refusal != nil, membersOf(tidy)["originator"].Kind() != '{':
		return "", customer.Refuse(protocol.Malformed, `the sender's data must be a JSON object with an object "originator" in it, no field twice, and at most %d bytes`, MaxOriginator)
	case len(tidy) > MaxOriginator:
		return "", customer.Refuse(protocol.Malformed, "the sender's data has %d bytes without its spaces, and may have at most %d", len(tidy), MaxOriginator)
	}
	return tidy, nil
}

// Originator returns an account's, or nothing. It is withheld after a theft of the wallet's key, until the provider confirms its names.
func Originator(rows state.View, account string) (text string, withheld bool) {
	row, _ := rows.Get(OriginatorRows + account)
	return string(row.Value), row.Withheld
}

// Suspended reports whether any is withheld.
func Suspended(rows state.View) bool {
	if rows.AwaitsWord(state.Names) {
		for row := range rows.Scan(OriginatorRows, "", false) {
			if row.Withheld {
				return true
			}
		}
	}
	return false
}

// SetOriginator takes one that is tidy, or nothing to remove it.
func SetOriginator(t *state.Tx, account, text string) {
	if text == "" {
		t.Delete(OriginatorRows + account)
		return
	}
	if p, _ := Read(t.View); !p.Identifies {
		Change(t, func(p *Policy) { p.Identifies = true })
	}
	t.Put(OriginatorRows+account, []byte(text))
}

type members map[string]jsontext.Value

// membersOf takes a tidy object, or nothing.
func membersOf(text string) members {
	all := members{}
	_ = json.Unmarshal([]byte(text), &all) // Anything else has none.
	return all
}

func (m members) String() string {
	text, _ := json.Marshal(m) // They were read from JSON.
	tidy, _ := customer.TidyParties(string(text))
	return tidy
}

// likeness is the same for two names that a reader, or a lenient parser, could take for one.
func likeness(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) {
			return unicode.ToLower(unicode.ToUpper(r))
		}
		return -1
	}, norm.NFKD.String(name))
}

// passesFor reports whether a likeness is ours, perhaps with some of its letters from another script, which may look the same.
func passesFor(theirs, ours string) bool {
	same := false
	return theirs == ours || slices.EqualFunc([]rune(theirs), []rune(ours), func(a, b rune) bool {
		same = same || a == b
		return a == b || a > unicode.MaxASCII && b <= unicode.MaxASCII
	}) && same
}

// Attach puts an originator in place of all that a customer's party data says under like names. It reports false if the two are too long together.
func Attach(ordered, originator string) (data string, _ notes.Attachment, fits bool) {
	if len(ordered)+len(originator) > protocol.MaxParties {
		return "", notes.Attachment{}, false
	}
	merged, displaced, ours := membersOf(originator), members{}, []string{}
	attachment := notes.Attachment{Members: slices.Sorted(maps.Keys(merged))}
	for name := range merged {
		ours = append(ours, likeness(name))
	}
	for name, value := range membersOf(ordered) {
		if like := likeness(name); slices.ContainsFunc(ours, func(our string) bool { return passesFor(like, our) }) {
			displaced[name] = value
		} else {
			merged[name] = value
		}
	}
	if ordered != "" {
		attachment.Displaced = displaced.String()
	}
	return merged.String(), attachment, true
}

// Ordered is the party data as the customer gave it, which a repeat of the order must give again.
func Ordered(p *notes.Private) string {
	switch {
	case p.Parties == nil, p.Members != nil && p.Displaced == "":
		return ""
	case p.Members == nil:
		return p.Parties.Data
	}
	ordered := membersOf(p.Parties.Data)
	for _, name := range p.Members {
		delete(ordered, name)
	}
	maps.Copy(ordered, membersOf(p.Displaced))
	return ordered.String()
}

// Attached is the provider's part of some party data, or is empty.
func Attached(p *notes.Private) string {
	if p.Parties == nil || p.Members == nil {
		return ""
	}
	ours := membersOf(p.Parties.Data)
	maps.DeleteFunc(ours, func(name string, _ jsontext.Value) bool { return !slices.Contains(p.Members, name) })
	return ours.String()
}
