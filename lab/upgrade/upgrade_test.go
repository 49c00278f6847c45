package upgrade

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/slow"
)

func TestAnUpgradeKeepsEverything(t *testing.T) {
	slow.Test(t)
	eachFixture(t, func(t *testing.T, archive string) {
		u := open(t, archive, 10*time.Second)
		u.readsAreUnchanged(func(read) bool { return true })
		u.repeatsMoveNothing()
		u.nothingComesBack()
		u.grantsStillWork()
		for _, mode := range modes {
			u.accept("held-accept/" + string(mode))
			u.decline("held-decline/" + string(mode))
			u.ends("held-accept/"+string(mode), client.Paid)
			u.ends("held-decline/"+string(mode), client.Refunded)
			u.ends("held-halfway/"+string(mode), client.Paid)
		}
		u.newWorkGoesThrough()
		u.booksAddUp()
		u.webhooksGoOn()
	})
}

// Two ledgers are restored from the backups or folders that the old release left, and so lose nothing.
func TestABackupOfAnEarlierReleaseCanBeRestored(t *testing.T) {
	slow.Test(t)
	eachFixture(t, func(t *testing.T, archive string) {
		u := open(t, archive, 10*time.Second, func(u *user) {
			u.restored = []string{"kenya", "europe"}
			for _, ledger := range u.restored {
				args := []string{"ledger", "restore", u.Path(ledger+"/0", local.ConfigFile)}
				for _, name := range u.Directory.Ledger(ledger).Replicas {
					backup := u.Path(name, "backup")
					check(os.Rename(u.Path(name, local.DataFolder), backup))
					if u.has(name, backupFolder) { // Only the archive's disk survives.
						check(os.Mkdir(u.Path(name, local.DataFolder), 0o700))
						check(os.Rename(filepath.Join(backup, "archive"), u.Path(name, local.DataFolder+"/archive")))
						backup = u.Path(name, backupFolder)
					}
					args = append(args, backup)
				}
				t.Log(run(t, u.Executable, u.Dir, args...))
				if said, err := u.command("check", u.config(ledger+"/0")); err != nil { // The universal escrows in a backup are no bar.
					t.Errorf("the restored %s would not start: %s", ledger, said)
				}
			}
		})
		for account := range u.Tokens { // A restore ends them.
			ledger, _, _ := strings.Cut(account, ":")
			u.Tokens[account] = must(must(u.Client(ledger)).Token(u.Context(), account))
		}
		// A new era suspends grants and automatic acceptance, so those read otherwise.
		u.readsAreUnchanged(func(r read) bool {
			return r.Account != "" && regexp.MustCompile(`/(history|statement|payments/.*)$`).MatchString(r.URL)
		})
		for _, mode := range modes {
			u.ends("held-halfway/"+string(mode), client.Paid)
		}
	})
}

// A payment of the first release has no record until it is first read, and a restored ledger takes none until it opens.
func TestAHistoryThatNeedsARestoredLedgerToOpenIsUnavailableUntilThen(t *testing.T) {
	slow.Test(t)
	u := prepare(t, "testdata/ccfae1d.tar.gz", 10*time.Second, func(u *user) {
		u.restored = []string{"europe"}
		run(t, u.Executable, u.Dir, "ledger", "restore", u.config("europe/0"))
	})
	for _, n := range u.Nodes() {
		if n.Name != "savanna" { // The ledger awaits its report.
			check(u.StartAll([]string{n.Name}, "--old-machines-off"))
		}
	}
	wallet := must(u.Client("europe"))
	eventually(t, "the wallet serves", func() error { _, err := wallet.Account(t.Context(), european); return err })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	wallet.Patience = 0
	if _, err := wallet.History(ctx, european, 0); err == nil || !strings.HasPrefix(err.Error(), "unavailable") {
		t.Fatalf("while the ledger is shut, a history gives %v", err)
	}
	check(u.Start("savanna"))
	u.Tokens[european] = must(wallet.Token(t.Context(), european))
	u.readsAreUnchanged(func(r read) bool { return r.Account == european && strings.HasSuffix(r.URL, "/history") })
}

func (u *user) has(node, folder string) bool {
	return must(files.Exists(vfs.Default, u.Path(node, folder)))
}

// The backups and archives verify, later backups go on from them, and a notary that is restored from its own catches up.
func TestTheBackupsAndArchivesOfAnEarlierReleaseStayInUse(t *testing.T) {
	slow.Test(t)
	for _, release := range []string{"4ac16274", "f2ee2c13", lastRelease} { // Before those, a backup was a copy of the folder, and there were no archives.
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u := open(t, "testdata/"+release+".tar.gz", 10*time.Second, (*user).useBackupsAndArchives)
			u.readsAreUnchanged(func(read) bool { return true })
			run(t, u.Executable, u.Dir, "admin", "wait", "--timeout", patience.String(), u.config("oslo"))
		})
	}
}

func (u *user) useBackupsAndArchives() {
	t, dir := u.T, u.Dir
	verifyArchive := []string{"archive", "verify", "--through", "0"}
	for _, n := range u.Nodes() {
		verifyArchive = append(verifyArchive, "--trust", u.Directory.Member(n.Name).Identity().String())
	}
	for _, n := range u.Nodes() {
		settings, data, backup := u.Path(n.Name, local.ConfigFile), u.Path(n.Name, local.DataFolder), u.Path(n.Name, backupFolder)
		if u.has(n.Name, backupFolder) && n.Role == config.Replica {
			run(t, u.Executable, dir, "ledger", "verify", backup)
			run(t, u.Executable, dir, "ledger", "backup", settings, backup)
			run(t, u.Executable, dir, "ledger", "verify", backup)
		} else if u.has(n.Name, backupFolder) {
			run(t, u.Executable, dir, "notary", "backup", settings, backup)
			check(os.RemoveAll(data))
			run(t, u.Executable, dir, "notary", "restore", settings, backup)
		}
		if backedUp[n.Role] != "" {
			if len(must(filepath.Glob(filepath.Join(data, "archive", "[^.]*")))) == 0 {
				t.Errorf("set-up: the archive of %s is empty", n.Name)
			}
			run(t, u.Executable, dir, append(verifyArchive, filepath.Join(data, "archive"))...)
			retaining := exec.Command(u.Executable, append(verifyArchive, filepath.Join(data, "archive"), "--retention", "1h")...)
			retaining.Env = append(os.Environ(), clockShift+"=0s") // Without that, it would run the tests.
			if said, err := retaining.CombinedOutput(); (err == nil) != (n.Role == config.Replica) {
				t.Errorf("only a ledger has a retention, and with one the archive of %s gives %v: %s", n.Name, err, said)
			}
		}
	}
}

func TestAnUpgradeLongAfterTheStopSettlesWhatWasHeld(t *testing.T) {
	slow.Test(t)
	eachFixture(t, func(t *testing.T, archive string) {
		u := open(t, archive, 72*time.Hour)
		u.readsAreUnchanged(func(r read) bool { return r.Account != "" })
		u.repeatsMoveNothing()
		for _, mode := range modes {
			u.ends("held-accept/"+string(mode), client.Refunded)
			u.ends("held-decline/"+string(mode), client.Refunded)
		}
		u.ends("held-halfway/atomic", client.Paid)
		u.ends("held-halfway/universal", client.Refunded) // The sender's ledger was down beyond its bounds.
		u.newWorkGoesThrough()
		u.booksAddUp()
	})
}

// confirmGrants is the changelog's step for ccfae1d. Nothing is suspended by an upgrade from a later release.
func (u *user) confirmGrants() {
	for _, account := range []string{spender, merchant} {
		ledger, _, _ := strings.Cut(account, ":")
		suspended := must(u.as(account).Suspended(u.Context(), account))
		logged := strings.Contains(string(must(os.ReadFile(u.Path(local.Wallet(ledger), local.LogFile)))), "relay confirm "+ledger)
		if want := strings.HasSuffix(u.Name(), "/ccfae1d"); want != (len(suspended) > 0) || want != logged {
			u.Errorf("%s has %v suspended, and its wallet has logged that: %v", account, suspended, logged)
		} else if want {
			u.refused("a suspended key", u.ask(u.App, merchant, billing, nil), http.StatusUnauthorized)
			run(u.T, u.Executable, u.Dir, "confirm", ledger, "--all")
		}
	}
}

// open follows the changelog's steps, some time after a fixture was stopped. Nothing can drain that, so until its
// universal escrows have expired each replica must refuse, and is then told to go on.
func open(t *testing.T, archive string, after time.Duration, first ...func(*user)) *user {
	u := prepare(t, archive, after, first...)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := u.Up(ctx); err != nil {
		t.Fatal(err)
	}
	if len(first) == 0 {
		u.confirmGrants()
	}
	return u
}

// prepare does all but start the nodes.
func prepare(t *testing.T, archive string, after time.Duration, first ...func(*user)) *user {
	dir := t.TempDir()
	u := &user{T: t, record: unpack(archive, dir), Network: must(local.Open(dir))}
	holdPorts(t, u.Port)
	u.takeWebhooks()
	for _, n := range u.Nodes() {
		path := u.Path(n.Name, local.ConfigFile)
		if settings := string(must(os.ReadFile(path))); !strings.Contains(settings, "private_wallets") {
			settings = strings.Replace(settings, "open_payments = true", "open_payments = true\nprivate_wallets = true", 1)
			check(os.WriteFile(path, []byte(settings), 0o600))
		}
	}
	stillHeld := after < heldFor
	u.runAt(u.Stopped.Add(after))
	for _, n := range u.Nodes() {
		if stillHeld && n.Role == config.Replica {
			u.wantRefusal(n.Name)
		} else if said, err := u.command("check", u.config(n.Name)); err != nil {
			t.Fatalf("the check of %s gives %v: %s", n.Name, err, said)
		}
	}
	for _, step := range first {
		step(u)
	}
	if stillHeld {
		u.runAt(u.Stopped.Add(after), anyway)
	}
	t.Cleanup(u.noNodeComplained)
	return u
}

var complaint = regexp.MustCompile(`(?m)^.*(level=ERROR|^panic|DATA RACE).*$`)

func (u *user) noNodeComplained() {
	crash := u.Err()
	u.Close()
	if crash != nil {
		u.Error(crash)
	}
	for _, n := range u.Nodes() {
		log, _ := os.ReadFile(u.Path(n.Name, local.LogFile)) // It may never have started.
		for _, line := range complaint.FindAllString(string(log), 5) {
			if strings.Contains(line, "there is no answer from") {
				continue // A peer was slow to start.
			}
			if strings.Contains(line, "kind=confirmation of=freezes") && n.Role == config.Wallet && slices.Contains(u.restored, n.Ledger) {
				continue // After a restore it must ask for that.
			}
			if !strings.Contains(u.Name(), "LongAfter") || n.Name != "savanna" { // It has lost the payment that was halfway.
				u.Errorf("%s: %s", n.Name, line)
			}
		}
	}
	check(filepath.WalkDir(u.Dir, func(path string, _ fs.DirEntry, err error) error {
		if strings.Contains(filepath.Base(path), ".corrupt") {
			u.Errorf("%s was set aside", path)
		}
		return err
	}))
}

func (u *user) readsAreUnchanged(lasting func(read) bool) {
	for _, r := range u.Reads {
		if !lasting(r) {
			continue
		}
		if err := within(r.Answer, u.read(r)); err != nil {
			u.Errorf("%s: %v", r.URL, err)
		}
	}
}

// within lets an answer gain fields, but change or drop none.
func within(was, is any) error {
	switch was := was.(type) {
	case object:
		if is, ok := is.(object); ok {
			var errs []error
			for name := range was {
				if err := within(was[name], is[name]); err != nil {
					errs = append(errs, fmt.Errorf("%s: %w", name, err))
				}
			}
			return errors.Join(errs...)
		}
	case []any:
		if is, ok := is.([]any); ok && len(is) == len(was) {
			for i := range was {
				if err := within(was[i], is[i]); err != nil {
					return fmt.Errorf("%d: %w", i, err)
				}
			}
			return nil
		}
	default:
		if was == is || gainedColumns(was, is) {
			return nil
		}
	}
	return fmt.Errorf("%.300s became %.300s", fmt.Sprint(was), fmt.Sprint(is))
}

// gainedColumns reports whether a statement has the same lines, each with the same cells and then more.
func gainedColumns(was, is any) bool {
	before, _ := csv.NewReader(strings.NewReader(fmt.Sprint(was))).ReadAll()
	after, _ := csv.NewReader(strings.NewReader(fmt.Sprint(is))).ReadAll()
	return strings.HasPrefix(fmt.Sprint(was), "time,id,state,") && len(before) > 0 &&
		slices.EqualFunc(before, after, func(old, now []string) bool { return len(now) > len(old) && slices.Equal(old, now[:len(old)]) })
}

func (u *user) repeatsMoveNothing() {
	for key, o := range u.Orders {
		if o.Sender == holder {
			continue
		}
		was := must(u.as(o.Sender).Payment(u.Context(), o.Sender, key))
		if is := u.pay(o); is.ID != was.ID || is.State != was.State {
			u.Errorf("%s was %+v, and its repeat is %+v", key, was, is)
		}
		if was.State == client.Paid {
			path := filepath.Join(u.Dir, "receipt.json")
			check(os.WriteFile(path, was.Receipt, 0o600))
			run(u.T, u.Executable, u.Dir, "verify", path)
		}
		o.Amount++
		if _, err := u.as(o.Sender).Pay(u.Context(), o); err == nil || !strings.HasPrefix(err.Error(), "key_reused") {
			u.Errorf("%s, for another amount: %v", key, err)
		}
	}
	u.readsAreUnchanged(func(r read) bool { return r.Account != "" })
}

func (u *user) refused(what string, a answer, want int) {
	u.Helper()
	if a.status != want {
		u.Errorf("%s got %d, and not %d: %s", what, a.status, want, a.body)
	}
}

func (u *user) nothingComesBack() {
	for _, name := range []string{"rotated", "revoked"} {
		u.refused("the "+name+" token", u.call(u.App, "GET", u.api(spender)+"/op/outgoing-payment-grant", nil, u.Grants[name]), http.StatusUnauthorized)
	}
	u.refused("the ended token", u.call(u.App, "GET", u.Bills["open"], nil, u.Grants["ended"]), http.StatusUnauthorized)
	u.refused("the withdrawn key", u.ask(u.Withdrawn, merchant, billing, nil), http.StatusUnauthorized)
	u.refused("a quote for the closed bill", u.quote("closed", nil), http.StatusBadRequest)
	u.refused("a quote for the paid bill", u.quote("paid", nil), http.StatusBadRequest)
	u.refused("a used quote under a new grant", u.spend(u.Quotes["paid"], u.consent(spender, kes(200000))), http.StatusConflict)
	tooMuch := u.quote("large", object{"debitAmount": kes(190000)}).id()
	u.refused("more than the grant has left", u.spend(tooMuch, u.Grants["spending"]), http.StatusForbidden)
}

func (u *user) grantsStillWork() {
	u.spend(u.Quotes["open"], u.Grants["spending"]).into(nil)
	u.received("open", 200)
	u.spend(u.quote("part", nil).id(), u.Grants["spending"]).into(nil)
	u.received("part", 1000)
	u.call(u.App, "POST", u.Grants["spending"].Manage, nil, u.Grants["spending"]).into(nil)
}

func (u *user) newWorkGoesThrough() {
	var keys []string
	for _, mode := range modes {
		keys = append(keys, u.pay(order("new", mode, sender, relented, 150)).Key)
		u.ends(keys[len(keys)-1], client.Paid)
	}
	key := u.pay(order("new-asked", client.Atomic, sender, asked, 160)).Key
	u.decline(key)
	u.ends(key, client.Refunded)

	keys = append(keys, key)
	stream := must(u.as(sender).Events(u.Context(), u.Cursor))
	defer stream.Close()
	for len(keys) > 0 {
		if p := must(stream.Next()).Payment; p.State.Final() && p.Key != keys[0] {
			u.Fatalf("a stream that resumes at an old cursor tells of %s before %s", p.Key, keys[0])
		} else if p.State.Final() {
			keys = keys[1:]
		}
	}
}

func (u *user) booksAddUp() {
	for _, account := range accounts {
		eventually(u.T, account+" has what its history says", func() error {
			want := int64(openingBalance)
			for _, l := range u.Spec.Ledgers {
				if account != opened && strings.HasPrefix(account, l.ID) {
					want = int64(l.Balance)
				}
			}
			for _, e := range u.history(account) {
				if p := e.Payment; p.State == client.Paid && p.Incoming && p.Mode != "" {
					want += p.Amount
				} else if p.State == client.Paid && !p.Incoming {
					want -= p.Cost
				}
			}
			if a := must(u.as(account).Account(u.Context(), account)); a.Available != want || a.Held != 0 {
				return fmt.Errorf("it has %+v, and not %d", a, want)
			}
			return nil
		})
	}
}

func (u *user) webhooksGoOn() {
	eventually(u.T, "each outcome since the stop has its webhook", func() error {
		u.mu.Lock()
		defer u.mu.Unlock()
		for key := range u.Orders {
			ends := 0
			for _, p := range u.hooks {
				if p.Memo == key && p.State.Final() {
					ends++
				}
			}
			if strings.HasPrefix(key, "held-halfway") && ends == 1 {
				continue // Its receiver's was posted just before the stop.
			}
			if (strings.HasPrefix(key, "held") || strings.HasPrefix(key, "new")) && ends != 2 {
				return fmt.Errorf("%s has %d, and not one at each end", key, ends)
			}
		}
		return nil
	})
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, p := range u.hooks {
		if slices.Contains(u.Posted, id) || strings.HasPrefix(p.Memo, "early") {
			u.Errorf("an old webhook was posted again: %s, %+v", id, p)
		}
	}
}
