package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/protocol"
)

func verifyCommand() *cobra.Command {
	var s session
	var trust string
	cmd := &cobra.Command{
		Use: "verify RECEIPT", Short: "Check a receipt, offline, against the keys that you trust",
		Long:    "Check a receipt, offline, against the keys that you trust. RECEIPT is a file, or - for standard input.",
		GroupID: GroupPayments, Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&trust, "trust", "", "the `file` of keys that you trust (default: "+local.TrustFile+" in the network's folder)")
	cmd.Flags().BoolVar(&s.json, "json", false, "print JSON")
	return s.command(cmd, func(args []string) (err error) {
		var text []byte
		if args[0] == "-" {
			text, err = io.ReadAll(cmd.InOrStdin())
		} else {
			text, err = os.ReadFile(args[0])
		}
		if err != nil {
			return err
		}
		return s.verify(text, cmp.Or(trust, filepath.Join(s.net, local.TrustFile)))
	})
}

var flaws = map[protocol.Refusal]string{
	protocol.BadTerms:           "its details are not the ones that were signed for",
	protocol.WrongReceiver:      "it names a key that you do not trust to sign for the receiver",
	protocol.BadSignature:       "the receiver did not sign it",
	protocol.BadCertificate:     "it does not prove that the committee's verdict was to execute",
	protocol.UntrustedCommittee: "its committee is too small, or has a notary that you do not trust",
}

func (s *session) verify(text []byte, trustFile string) error {
	verifier, err := config.ReadVerifier(trustFile)
	if err != nil {
		return err
	}
	var r protocol.Receipt
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&r); err != nil {
		return refusal(protocol.Malformed, "this is not a receipt: %v", err)
	} else if decoder.More() {
		return refusal(protocol.Malformed, "there is more text after the receipt")
	}
	d := r.Details
	ledger, ok := verifier.Ledgers[d.Receiver.Ledger]
	if !ok {
		return refusal(protocol.UnknownLedger, "%s has no key for the ledger %q", trustFile, d.Receiver.Ledger)
	}
	if flaw := r.Verify(ledger.Wallet, verifier.Trust.Keys()); flaw != protocol.OK {
		return refusal(flaw, "the receipt is NOT valid: %s", flaws[flaw])
	}
	result := map[string]any{"valid": true, "id": r.Terms.ID(), "mode": r.Terms.Mode, "details": d}
	return s.answer(result, func() {
		amount := currency{Asset: ledger.Asset, Scale: int(ledger.Scale)}.format(int64(d.Amount))
		from := strings.TrimSpace(d.Sender.String() + " " + memoOf(d.Memo))
		s.say("%s %s signed for %s from %s.", green.of("Valid."), d.Receiver, bold.of(amount), from)
		if r.Terms.Mode == protocol.Atomic {
			s.say("The verdict to execute is signed by %s, of a committee of %d.", signers(&r, verifier), len(r.Committee.Members))
		}
	})
}

// signers names the notaries in the certificate of a receipt that has been verified.
func signers(r *protocol.Receipt, verifier *config.Verifier) string {
	var names []string
	for name, key := range verifier.Trust.Notaries {
		if slices.ContainsFunc(r.Certificate.Seal.Votes, func(v protocol.Vote) bool { return r.Committee.Members[v.Member] == key }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}
