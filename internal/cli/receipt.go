package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/protocol"
)

func receiptCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "receipt SENDER KEY", Short: "Print the receipt of a payment", Args: cobra.ExactArgs(2)}
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		receipt, err := wallet.Receipt(s.ctx, args[0], args[1])
		if err != nil {
			return err
		}
		return s.printJSON(receipt)
	})
}

func (s *session) saveReceipt(wallet *client.Client, sender, key, path string) error {
	receipt, err := wallet.Receipt(s.ctx, sender, key)
	if err == nil {
		err = os.WriteFile(path, append(receipt, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("the payment was made, but its receipt was not saved: %w\nTo get it: %s",
			err, s.pasteable("receipt", sender, key))
	}
	s.say("The receipt is in %s.", path)
	return nil
}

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
	if err := config.DecodeJSON(text, &r); err != nil {
		return refusal(protocol.Malformed, "this is not a receipt: %v", err)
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
		if slices.ContainsFunc(r.Certificate.Seal.Votes, func(v protocol.Vote) bool { return r.Committee.Members[v.Member].Identity == key }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}
