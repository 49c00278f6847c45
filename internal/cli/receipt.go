package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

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

// paidWithoutReceipt is an exit status. With 1, a caller would take the payment for unpaid.
const paidWithoutReceipt = 4

// mayWriteReceipt tries a receipt's file before any money moves, and leaves it as it was.
func mayWriteReceipt(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err == nil {
		return errors.Join(file.Close(), os.Remove(path))
	} else if !errors.Is(err, fs.ErrExist) { // What exists may be a pipe, whose reader would take a try for the end.
		return fmt.Errorf("no order was sent, since its receipt could not be saved: %w", err)
	}
	return nil
}

func (s *session) saveReceipt(wallet *client.Client, sender, key, path string) error {
	receipt, err := wallet.Receipt(s.ctx, sender, key)
	if err == nil {
		err = os.WriteFile(path, append(receipt, '\n'), 0o644)
	}
	if err != nil { // A program has had its answer, and must not take a second for a refusal.
		return &ExitError{paidWithoutReceipt, fmt.Errorf("the payment was made, but its receipt was not saved: %w\nTo get it: %s",
			err, s.pasteable("receipt", sender, key))}
	}
	s.say("The receipt is in %s.", path)
	return nil
}

func verifyCommand() *cobra.Command {
	var s session
	var trust, directory, parties string
	cmd := &cobra.Command{
		Use: "verify RECEIPT", Short: "Check a receipt, offline, against the keys that you trust",
		Long: `Check a receipt, offline, against the keys that you trust. RECEIPT is a file, or - for standard input.
It also warns of any signer whose key the directory shows as stolen.`,
		GroupID: GroupPayments, Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&trust, "trust", "", "the `file` of keys that you trust (default: "+local.TrustFile+" in the network's folder)")
	cmd.Flags().StringVar(&directory, "directory", "", "the `file` to look for revocations in (default: each "+local.DirectoryFile+
		" in the network's folder, beside the receipt or the trusted keys, or here)")
	cmd.Flags().StringVar(&parties, "parties", "", "also check that the payment had the party data in this `file`, from \"relay parties\"")
	cmd.Flags().BoolVar(&s.json, "json", false, "print JSON")
	restrict(cmd, "net", "has no use beside both --trust and --directory", func([]string) bool { return trust == "" || directory == "" })
	return s.command(cmd, func(args []string) (err error) {
		var text []byte
		if args[0] == "-" {
			text, err = io.ReadAll(cmd.InOrStdin())
		} else {
			text, err = os.ReadFile(args[0])
		}
		if err == nil {
			text, err = config.Text(text)
		}
		if err == nil && parties != "" {
			text, err = withParties(text, parties)
		}
		if err != nil {
			return err
		}
		trust = cmp.Or(trust, filepath.Join(s.net, local.TrustFile))
		if directory != "" {
			network, err := config.ReadDirectory(directory)
			if err != nil {
				return err
			}
			return s.verify(text, trust, network)
		}
		return s.verify(text, trust, directoriesIn(cmd.ErrOrStderr(), s.net, filepath.Dir(trust), filepath.Dir(args[0]), ".")...)
	})
}

// withParties puts a file's party data in a receipt.
func withParties(receipt []byte, path string) ([]byte, error) {
	var r protocol.Receipt
	if err := config.DecodeJSON(receipt, &r); err != nil {
		return nil, refusal(protocol.Malformed, "this is not a receipt: %v", err)
	}
	text, err := readJSON(path)
	if err != nil {
		return nil, err
	}
	if r.Parties = new(protocol.Parties); config.DecodeJSON(text, r.Parties) != nil {
		return nil, refusal(protocol.Malformed, "%s must have a salt and data, as \"relay parties\" prints them", path)
	}
	return json.Marshal(&r)
}

// directoriesIn may read anybody's folder. Each entry is signed by its own firm, so a false file can at worst lack a revocation.
func directoriesIn(warnings io.Writer, folders ...string) (found []*config.Directory) {
	slices.Sort(folders)
	for _, folder := range slices.Compact(folders) {
		if network, err := config.ReadDirectory(filepath.Join(folder, local.DirectoryFile)); err == nil {
			found = append(found, network)
		} else if !errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintln(warnings, "warning: revocations are not checked:", err)
		}
	}
	return found
}

var flaws = map[protocol.Refusal]string{
	protocol.BadTerms:           "its details or parties are not the ones that were signed for",
	protocol.WrongReceiver:      "it names a key that you do not trust to sign for the receiver",
	protocol.BadSignature:       "the receiver did not sign it",
	protocol.BadCertificate:     "it does not prove that the committee's verdict was to execute",
	protocol.UntrustedCommittee: "its committee is too small, or has a notary that you do not trust",
}

// verify looks for revocations in the directories.
func (s *session) verify(text []byte, trustFile string, directories ...*config.Directory) error {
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
	var entries []protocol.Entry
	for _, d := range directories {
		entries = append(entries, d.Signed.All().Entries...) // Those of expelled firms too.
	}
	stolen, checked := stolenKeys(&r, entries)
	proven := !forgeable(&r, stolen)
	result := map[string]any{"valid": proven, "id": r.Terms.ID(), "mode": r.Terms.Mode, "details": d}
	if result["revocations_checked"] = checked; checked || len(stolen) > 0 {
		result["revoked"] = stolen
	}
	err = s.answer(result, func() {
		amount := currency{Asset: ledger.Asset, Scale: int(ledger.Scale)}.format(int64(d.Amount))
		from := strings.TrimSpace(d.Sender.String() + " " + memoOf(d.Memo))
		if proven {
			s.say("%s %s signed for %s from %s.", green.of("Valid."), d.Receiver, bold.of(amount), from)
		} else {
			s.say("%s It says that %s signed for %s from %s, but a thief may have made it.", red.of("NOT proven."), d.Receiver, bold.of(amount), from)
		}
		if d.Returns != (protocol.PaymentID{}) {
			s.say("It returns the payment %s.", d.Returns)
		}
		if r.Parties != nil {
			s.say("Its party data is %s.", printable(r.Parties.Data))
		}
		if r.Terms.Mode == protocol.Atomic {
			s.say("The verdict to execute is signed by %s, of a committee of %d.", signers(&r, verifier), len(r.Committee.Members))
		}
		if !checked {
			s.say("%s no directory that was found lists all who signed this, so a stolen key would go unnoticed. Name one with --directory.",
				bold.of("Revocations were not checked:"))
		}
		for _, key := range stolen {
			what := "a key that signed this, as stolen since %s."
			if key.Unlisted {
				what = "keys as stolen since %s, and does not list one that signed this. That is older, and may be stolen too, unless your directory is out of date."
			}
			if !proven {
				what += " A thief can sign for any date, so confirm the payment with the receiver's provider."
			}
			s.say("%s %s has revoked "+what, bold.of("Warning:"), key.Signer, moment(key.Since.Time()))
		}
	})
	if err == nil && !proven {
		return &ExitError{Status: 1}
	}
	return err
}

// A stolenKey is one that signed a receipt, and that its firm has revoked.
type stolenKey struct {
	Signer string `json:"signer"`
	protocol.Revocation
	Unlisted bool `json:"unlisted,omitempty"` // It may instead be an honest key that is newer than the directory.
	notary   bool
}

// forgeable reports whether thieves could have made a receipt. An honest notary shows that the receiver's signature came by the deadline.
func forgeable(r *protocol.Receipt, stolen []stolenKey) bool {
	notaries := 0
	for _, key := range stolen {
		if key.notary {
			notaries++
		} else if r.Terms.Mode != protocol.Atomic || r.Terms.Deadline >= key.Since {
			return true
		}
	}
	return notaries > 0 && notaries > r.Committee.F()
}

// stolenKeys looks at the signers of a receipt that has been verified.
func stolenKeys(r *protocol.Receipt, entries []protocol.Entry) (stolen []stolenKey, allListed bool) {
	signers := []protocol.Member{{Identity: r.Grant.Identity, Key: r.Terms.Signer()}}
	if r.Terms.Mode == protocol.Atomic {
		for _, v := range r.Certificate.Seal.Votes {
			signers = append(signers, r.Committee.Members[v.Member])
		}
	}
	stolen, allListed = []stolenKey{}, true
	for i, m := range signers {
		allListed = allListed && slices.ContainsFunc(entries, func(e protocol.Entry) bool { return e.Identity == m.Identity })
		var found []stolenKey
		for _, e := range entries {
			key, ok := revocationOf(&e, m.Key.Key())
			if key.notary = i > 0; ok && m.Identity == e.Identity {
				found = append(found, key)
			}
		}
		if len(found) > 0 { // Directories of different ages may date one theft differently.
			stolen = append(stolen, slices.MinFunc(found, func(a, b stolenKey) int { return cmp.Compare(a.Since, b.Since) }))
		}
	}
	return stolen, allListed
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
	return stolenKey{Signer: e.Name, Revocation: protocol.Revocation{Key: key, Since: directory.FirstTheft(e.Revocations)}, Unlisted: true}, true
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
