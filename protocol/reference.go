package protocol

import "strings"

// referenceMark starts the note of a plain transfer that its payee may read too. A text follows.
const referenceMark = 0xfa

// ReferenceNote is such a note, or nil if there is no text.
func ReferenceNote(text string) []byte {
	if text == "" {
		return nil
	}
	return append([]byte{referenceMark}, text...)
}

func (p *Prepare) hasReference() bool {
	return len(p.Note) > 0 && p.Note[0] == referenceMark && p.Terms.Mode == Plain
}

// Reference is the text of such a note, cut to what a memo may be. It is the payer's word, and is empty for any other note.
func (p *Prepare) Reference() string {
	if !p.hasReference() {
		return ""
	}
	return strings.ToValidUTF8(string(p.Note[1:min(len(p.Note), 1+MaxMemo)]), "?")
}
