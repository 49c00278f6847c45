package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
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
	if err != nil { // A program has had its answer, and must not take a second for a refusal.
		return &ExitError{1, fmt.Errorf("the payment was made, but its receipt was not saved: %w\nTo get it: %s",
			err, s.pasteable("receipt", sender, key))}
	}
	s.say("The receipt is in %s.", path)
	return nil
}

func verifyCommand() *cobra.Command {
	var s session
	var trust, directory string
	cmd := &cobra.Command{
		Use: "verify RECEIPT", Short: "Check a receipt, offline, against the keys that you trust",
		Long: `Check a receipt, offline, against the keys that you trust. RECEIPT is a file, or - for standard input.
It also warns of any signer whose key the directory shows as stolen.`,
		GroupID: GroupPayments, Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&trust, "trust", "", "the `file` of keys that you trust (default: "+local.TrustFile+" in the network's folder)")
	cmd.Flags().StringVar(&directory, "directory", "", "the `file` to look for revocations in (default: "+local.DirectoryFile+" in the network's folder, if any)")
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
		network, err := config.ReadDirectory(cmp.Or(directory, filepath.Join(s.net, local.DirectoryFile)))
		if err != nil && directory != "" {
			return err
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning: revocations are not checked:", err)
		}
		return s.verify(text, cmp.Or(trust, filepath.Join(s.net, local.TrustFile)), network)
	})
}

var flaws = map[protocol.Refusal]string{
	protocol.BadTerms:           "its details are not the ones that were signed for",
	protocol.WrongReceiver:      "it names a key that you do not trust to sign for the receiver",
	protocol.BadSignature:       "the receiver did not sign it",
	protocol.BadCertificate:     "it does not prove that the committee's verdict was to execute",
	protocol.UntrustedCommittee: "its committee is too small, or has a notary that you do not trust",
}

// verify looks for revocations in the directory, which may be nil.
func (s *session) verify(text []byte, trustFile string, network *config.Directory) error {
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
	stolen := stolenKeys(&r, network)
	if network != nil {
		result["revoked"] = stolen
	}
	return s.answer(result, func() {
		amount := currency{Asset: ledger.Asset, Scale: int(ledger.Scale)}.format(int64(d.Amount))
		from := strings.TrimSpace(d.Sender.String() + " " + memoOf(d.Memo))
		s.say("%s %s signed for %s from %s.", green.of("Valid."), d.Receiver, bold.of(amount), from)
		if r.Terms.Mode == protocol.Atomic {
			s.say("The verdict to execute is signed by %s, of a committee of %d.", signers(&r, verifier), len(r.Committee.Members))
		}
		for _, key := range stolen {
			what := "a key that signed this, as stolen since %s."
			if key.Unlisted {
				what = "keys as stolen since %s, and does not list one that signed this. That is older, and may be stolen too, unless your directory is out of date."
			}
			s.say("%s %s has revoked "+what+" A thief can sign for any date, so confirm the payment with the receiver's provider.",
				bold.of("Warning:"), key.Signer, key.Since.Time().UTC().Format(time.RFC3339))
		}
	})
}

// A stolenKey is one that signed a receipt, and that its firm has revoked.
type stolenKey struct {
	Signer string `json:"signer"`
	protocol.Revocation
	Unlisted bool `json:"unlisted,omitempty"` // It may instead be an honest key that is newer than the directory.
}

// stolenKeys looks at the signers of a receipt that has been verified. They do not make it
// invalid: a firm revokes all its old keys, and its honest receipts cannot be told from a thief's.
func stolenKeys(r *protocol.Receipt, network *config.Directory) []stolenKey {
	stolen := []stolenKey{}
	if network == nil {
		return stolen
	}
	signers := []protocol.Member{{Identity: r.Grant.Identity, Key: r.Terms.Signer()}}
	if r.Terms.Mode == protocol.Atomic {
		for _, v := range r.Certificate.Seal.Votes {
			signers = append(signers, r.Committee.Members[v.Member])
		}
	}
	for _, e := range network.Signed.All().Entries { // Those of expelled firms too.
		for _, m := range signers {
			if key, ok := revocationOf(&e, m.Key.Key()); ok && m.Identity == e.Identity {
				stolen = append(stolen, key)
			}
		}
	}
	return stolen
}

// revocationOf also counts a key that may be too old for the entry to list, if the firm has revoked any: it would have lain
// in the same file. An entry with room to spare has left none out, so a key that it lacks is newer than the entry.
func revocationOf(e *protocol.Entry, key protocol.Key) (_ stolenKey, ok bool) {
	if i := slices.IndexFunc(e.Revocations, func(r protocol.Revocation) bool { return r.Key == key }); i >= 0 {
		return stolenKey{Signer: e.Name, Revocation: e.Revocations[i]}, true
	}
	listed := slices.ContainsFunc(e.Grants, func(g protocol.Grant) bool { return g.Key == key })
	if len(e.Revocations) == 0 || listed || !directory.Full(e) {
		return stolenKey{}, false
	}
	return stolenKey{Signer: e.Name, Revocation: protocol.Revocation{Key: key, Since: e.Revocations[0].Since}, Unlisted: true}, true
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
