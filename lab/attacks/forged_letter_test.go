package attacks_test

// H once copied the key file of B's wallet, which has since revoked that key. A letter's key is shared by its writer and its reader.
// So with the reader's old key, H can write a letter in the name of any other wallet. A's wallet, and its customer, do nothing at all.

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/directory"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// sealAsAnother is Postbox.Seal, for someone who has the reader's key and not the writer's.
func sealAsAnother(writer protocol.PublicKey, own protocol.PrivateKey, payment protocol.PaymentID, escrow protocol.EscrowID, content wire.Value) []byte {
	shared, reader, plain := own.Agree(writer), own.Public(), wire.Marshal(content)
	key := protocol.Digest("letter key", &shared, &writer, &reader)
	secret := protocol.Digest("letter secret", &key)
	commitment := protocol.Digest("letter commitment", &secret, &payment, &escrow, &plain)
	return must(cipher.NewGCM(must(aes.NewCipher(key[:])))).Seal(slices.Clone(commitment[:]), commitment[:12], plain, slices.Concat(payment[:], escrow[:]))
}

func TestARevokedKeyCannotPayInAnothersName(t *testing.T) {
	bugs.Open(t, 55, bugs.Always)
	n, ctx := start(t, spec, "H"), t.Context()
	b, own, stolen := must(n.Client("B")), must(n.Config("H")), must(n.Config("B/wallet")).Key
	must(0, b.SetAutoAccept(ctx, "B:1", true))
	revoke(t, n, "B/wallet")
	time.Sleep(2*directory.CompareEvery + 2*time.Second) // Everybody has heard, and nothing is under way.
	c := must(n.Config("H"))
	h := newHolder(ctx, own)

	current := c.Network.Member("B/wallet").Key
	for memo, row := range map[string]struct {
		key      protocol.PrivateKey
		receiver protocol.PublicKey
	}{
		"control, sealed with H's own key":                  {own.Key, current},
		"sealed with the revoked key":                       {stolen, current},
		"sealed with the revoked key, which the terms name": {stolen, stolen.Public()},
	} {
		details := protocol.Details{Sender: protocol.Address{Ledger: "A", Account: "7"}, Receiver: protocol.Address{Ledger: "B", Account: "1"}, Amount: 1, Memo: memo}
		terms := protocol.Terms{Mode: protocol.Universal, Deadline: now().Add(5 * time.Second), Receiver: row.receiver.Key(), Details: details.Digest()}
		slot := protocol.Slot{Payer: "H", Key: protocol.KeyOf(memo)}
		letter := sealAsAnother(c.Network.Member("A/wallet").Key, row.key, terms.ID(), slot.On("B"), &protocol.Invitation{Details: details, Ledgers: []string{"A", "B"}})
		escrow := &protocol.Prepare{Slot: slot, Payee: "1", Amount: 1, Terms: terms, Expiry: terms.Deadline.Add(5 * time.Second), Route: protocol.Route{Origin: "A/wallet", Letters: [][]byte{letter}}}
		if r := h.do("B", escrow); r.Refusal != protocol.OK {
			t.Fatalf("set-up: %s", r.Refusal)
		}
	}
	time.Sleep(2 * time.Second)
	for _, e := range must(b.History(ctx, "B:1", 0)).Events {
		if p := e.Payment; p.Sender == "A:7" {
			t.Errorf("PROMISE 10 BROKEN: B:1 is shown a payment from %s, %s, with the memo %q", p.Sender, p.State, p.Memo)
		}
	}
}
